# Bug 106: on S3, an unfinished upload makes --prepare refuse objects without an extension

State: fixed

Found by the model tester "input" (find 15), on 2b3457f.

## Symptom

Each data object was refused because it "may mark a prefix".

## Cause

`refuse_possible_prefixes` counted the upload's suffix as the data's extension.

## Fix

Only files with the name of data count. An empty object with the name of an upload is left to the rule for uploads.

## Cost

None.

## Tests

In `tests/integration/test_input_patterns.py`: `test_unfinished_upload_does_not_refuse_objects_without_an_extension` got exit status 2 on 1.2. The original script passes.
