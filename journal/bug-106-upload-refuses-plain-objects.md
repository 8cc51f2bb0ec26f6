# Bug 106: on S3, an unfinished upload makes --prepare refuse objects without an extension

State: open

Known issue: On S3, one `*.part` upload makes `--prepare` refuse data objects that have no extension. Repeat it once the upload is complete, or pass `--exclude '*.part'`.

Found by the model tester "input" (find 15), on 2b3457f.

## Symptom

Each data object was refused because it "may mark a prefix".

## Cause

`refuse_possible_prefixes` (`src/input/input_selection.cc`) counts the upload's suffix as the data's extension.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_input.py`: `test_unfinished_upload_does_not_refuse_objects_without_an_extension`. It covers the whole find.
