# Bug 19: `verify --input` passes although a replaced duplicate's records are in no output

State: fixed

Found by the model tester "clients" (find 2), on 2b3457f.

## Symptom

A skipped duplicate was replaced by its depot's real records. `verify --input` said ok, so the input could have been deleted.

## Cause

The verifier dropped every file whose URL had been skipped.

## Fix

It reads every file. If the job skipped duplicates, a file counts once for each record count and checksum, as in the job. Comparing the recorded version was rejected: a copied or touched duplicate would fail (bug 107).

The same mistake hid new bad files, which the job's `--max-bad-files` left out of the verifier's listing too. One that the manifest does not name is now a problem.

## Cost

`verify --input` also reads the skipped duplicates.

## Tests

`test_replaced_duplicate_is_a_problem` and `test_bad_file_that_the_manifest_does_not_name_is_a_problem` in `test_verify_named_input.py` failed on 1.2 with exit status 0. The tester's script passes.
