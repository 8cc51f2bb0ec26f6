# Bug 179: Python reports invalid S3 settings as a missing output

State: fixed

Found by the model tester "clients2" (find 12). Release 1.2 has it too.

## Symptom

A `credential_process` that is absent raised `FileNotFoundError`, which means that the job has not finished. One that printed no JSON raised `JSONDecodeError`, and expired keys raised `RuntimeError`.

## Cause

botocore passes on the exceptions of its credential sources, and the reader translated only botocore's own.

## Fix

The reader loads the credentials in a step of its own, when it creates a client and before each request. Any other exception of that step becomes a plain `OSError`, without the original, whose attributes may hold keys.

Two leads of the same tester were fixed with it. `find_outputs` took an empty S3 directory marker for an output, which the program skips. A shard count that was a NumPy integer was not converted.

## Cost

None.

## Tests

In `tests/integration/test_s3_clients.py`, the three cases of `test_python_reports_a_failing_credential_process_as_os_error` failed before, as did `test_python_glob_skips_an_empty_directory_marker` and `test_shard_may_be_given_as_numpy_integers`. The original script passes.
