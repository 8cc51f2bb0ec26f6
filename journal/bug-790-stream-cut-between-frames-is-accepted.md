# Bug 790: stream cut between frames is accepted

State: open

Class: wrong answer

Cause: Truncated files

Known issue: A gzip or zstd file that is cut between members or frames or has lost its seek table, or a damaged frame without a checksum, is sorted with status 0.

It is what release 2.0 left of [bug 58](bug-058-missing-trailing-frames.md), as a model tester's review of the journal found.
