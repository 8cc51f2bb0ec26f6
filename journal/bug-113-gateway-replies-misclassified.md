# Bug 113: a truncated reply counts as damage, and a gateway's 404 as absence

State: open

Known issue: Behind an S3 gateway, a truncated reply without `Content-Length` makes readers report damage, and a 404 without an S3 error code fails the job. Repeat the command before treating an output as damaged.

Found by the model testers "clients" (find 11) and "storage" (find 15), on 2b3457f.

## Symptom

`read`, `verify` and Python reported an intact output as damaged. A gateway without a backend for 4 s failed a job with `input_unreadable`.

## Cause

`S3Storage::get_range` (`src/storage/s3_storage.cc`) checks the length after the retry loop, and `S3Directory.read_range` (`python/rangesort/storage.py`) does not check it. `classify_reply` (`src/storage/s3_client.cc`) takes every 404 for an absent key.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_input.py`: `test_404_of_a_gateway_without_an_s3_error_code_is_retried`. Expected failure in `tests/known_bugs/test_known_readers.py`: `test_truncated_reply_without_content_length_is_retried`. They do not cover Python, `verify`, or a 404 for a manifest or a DELETE.
