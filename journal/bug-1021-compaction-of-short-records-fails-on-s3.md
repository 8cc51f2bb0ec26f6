# Bug 1021: compaction of short records fails on S3

State: fixed

Class: broken promise

Found in release 2.0 by a model tester of the fixes.

## Symptom

`dataset compact` on S3 of a million lines of 3 bytes failed with `EntityTooSmall` for a `.sources` file, on every attempt.

## Cause

`create_source_column` bounded a range's records by its units divided by the 8 bytes of a row's header. The units of a merged output are bytes of text, so shorter records exceeded the column's buffer, which was too small for a part.

## Fix

A reduce with external input allows for one record in each unit.

## Cost

The column of such a reduce may take more of the output buffer, up to the 5 MiB that the plan already allows.

## Tests

- `tests/reproductions/late-fixes/bug_1021_compaction_of_short_records_fails_on_s3.py`
