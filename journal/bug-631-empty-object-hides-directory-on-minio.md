# Bug 631: empty object hides directory on MinIO

State: open

Class: wrong answer

Cause: Files that a listing omits

Known issue: On MinIO, an empty object `b.dat` hides the files below `b.dat/`, which are left out without a message.

It is what release 2.0 left of [bug 51](bug-051-object-hides-prefix.md), as a model tester's review of the journal found.

## Tests

- `tests/reproductions/known/bug_631_empty_object_hides_directory_on_minio.py`
