# Bug 723: regular valid files are refused

State: open

Class: broken promise

Cause: Detection of the record size

Known issue: Valid files are refused if their records look like lines, repeat one value or slide a window, or if they are mostly header, share their last quarter or have some of rsync's names.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it. It is what release 2.0 left of [bug 52](bug-052-misaligned-lines-with-nul.md).
