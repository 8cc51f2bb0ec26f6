# Bug 795: object hides files below its name

State: open

Class: wrong answer

Cause: Files that a listing omits

Known issue: On MinIO, a non-empty object or a delete marker `b.dat` hides the files below `b.dat/`, which are left out with status 0.

It is what release 2.0 left of [bug 51](bug-051-object-hides-prefix.md), as a model tester's review of the journal found.
