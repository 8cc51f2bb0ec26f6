# Bug 788: file cut between records is accepted

State: open

Class: wrong answer

Cause: Truncated files

Known issue: A file that is cut between two records is sorted as complete unless there is a checksum file or `--expect-records`.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.
