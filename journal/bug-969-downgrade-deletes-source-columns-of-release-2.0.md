# Bug 969: downgrade deletes source columns of release 2.0

State: open

Class: loss

Cause: Earlier releases

Known issue: Without the Deny policy of the downgrade procedure, a coordinator of a release before 2.0 can delete the source columns of an S3 output that release 2.0 wrote.

A model reviewer listed it as the remainder of [bug 802](bug-802-downgrade-deletes-source-columns.md). No fix was attempted.

## What is left to try

Neither those manifests nor the old programs can change. A command could write the columns again from the input files, where those still exist.

## Tests

- `test_release_1_3_keeps_the_source_columns_of_release_2_0` in `tests/known_bugs/test_known_storage.py`
