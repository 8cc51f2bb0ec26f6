# Bug 580: MinIO restart hides log from reader

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "core-leads".

## Symptom

During a rolling restart of MinIO, `read ROOT/NAME --strict` takes an output for standalone, and
returns withdrawn records with status 0.

## Cause

MinIO answers 404 for an object that is online on fewer than half of its set's drives. `has_log`
took that answer for entry 0 as the absence of a dataset.

## Fix

`has_log`, and the read of an entry that is known to exist, ask `Storage::check_not_hidden`. See
[minio-parity](minio-parity.md).

## Cost

On MinIO, one listing for each directory above a standalone output that is read.

## Tests

- `tests/reproductions/core-leads/bug_580_minio_restart_hides_log_from_reader.py`
- `test_hidden_log_does_not_make_an_output_standalone`
