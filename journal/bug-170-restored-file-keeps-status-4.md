# Bug 170: a prepared file that is removed and restored leaves status 4

State: open

Known issue: If a prepared file is missing at night and restored later, a repeat sorts it into a late output but still exits with 4 and readers warn; check that the late output holds each file in `removed_sources`, or sort the night again.

Found by the model tester "core" (find 4), on 2b3457f.

## Symptom

Each record is in one output, but every repeat exits with 4.

## Cause

`removed_sources` is fixed in the manifest and always gives an `input_warning`, which the nightly script turns into status 4.

## Fix

Not attempted, for lack of time. The script and the readers would have to subtract the sources of late outputs, as they do for late files.

## Tests

`test_night_is_complete_once_its_restored_file_is_sorted` is the expected failure.
