# Bug 170: a prepared file that is removed and restored leaves status 4

State: partly fixed

Known issue: If a prepared file is missing at night and restored later, a repeat sorts it into a late output and exits with 0, but readers still warn of `removed_sources`; check that the late output holds each such file, or sort the night again.

Found by the model tester "core" (find 4), on 2b3457f.

## Symptom

Each record is in one output, but every repeat exits with 4.

## Cause

`removed_sources` is fixed in the manifest and always gives an `input_warning`, which the nightly script turns into status 4.

## Fix

A removed file that a later listing finds again counts as a late file, so the status has no warning, and the check for late files decides. The manifest is immutable. Readers would have to subtract the sources of late outputs, as they do for late files, which was not attempted.

## Cost

None.

## Tests

`test_night_is_complete_once_its_restored_file_is_sorted` in `tests/integration/test_nightly_stopped_jobs.py` got status 4 before the fix. `test_read_does_not_warn_of_a_restored_file_that_a_late_output_holds` is the expected failure.
