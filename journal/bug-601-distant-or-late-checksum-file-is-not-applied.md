# Bug 601: distant or late checksum file is not applied

State: open

Class: wrong answer

Cause: Search for checksum files

Known issue: A checksum file that is above an input directory, or that arrives after the last map or before the repeat of a finished job, is not applied.

It is what release 2.0 left of [bug 350](bug-350-checksum-file-beside-a-glob.md), as a model tester's review of the journal found.
