# Bug 30: with two inputs, archiving one hides the late files of the other

State: fixed

Found by the model tester "operator" (find 15), on 2b3457f.

## Symptom

The script said that the first input no longer existed, and exited 0 with its late file in no output.

## Cause

The reason `no_files` meant that exactly one URL matched nothing, and the script took it for the whole input. With both inputs archived there was no reason, so that ordinary case gave exit status 4.

## Fix

`no_files` now means that no URL matches a file, and a list of refusals keeps a reason that all of them have. For another night, the script leaves out each `--input` that matches no file, and checks the rest. An absent URL inside an `--input-list` gives exit status 4.

The first version gave 4 for every absent input. The model tester "proof" found that adding a depot then marked the three preceding nights.

## Cost

With several inputs, one dry run for each input of each other night. The URLs of an input list must be archived together.

## Tests

In `tests/integration/test_nightly_window.py`: `test_late_file_is_sorted_although_another_input_is_archived_or_newer` and `test_listed_input_that_is_archived_hides_no_late_file`. Before the fix, both had exit status 0 with the late file in no output. The original script passes.
