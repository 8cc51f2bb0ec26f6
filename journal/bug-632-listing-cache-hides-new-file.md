# Bug 632: listing cache hides new file

State: open

Class: wrong answer

Cause: Files that a listing omits

Known issue: A listing cache beneath an overlay or in a FUSE daemon hides a new file, which is left out with status 0, and on sshfs the lists of late files can be 21 s old.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it. It is what release 2.0 left of [bug 49](bug-049-caching-mount-hides-input.md).
