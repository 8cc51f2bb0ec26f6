# Bug 2: a night with files but no output is never reported

State: fixed

Found by the model tester "operator" (find 3), on 2b3457f.

## Symptom

A night's files arrived after its command, or the command failed or never ran. The next three commands exited 0 and never named that night.

## Cause

The script checked only preceding nights that had an output.

## Fix

One function, `check_night`, handles every night of the window. For a preceding night without an output, it submits a dry run with the usual exclusions. No files, no records or only sorted files need nothing. Anything else names the night and gives exit status 4.

Sorting that night was rejected: its outputs may have been merged and deleted, and billing would count it twice. The coordinator's history cannot decide this, because an output is also deleted in order to be sorted again.

The model tester "nights" found two false reports in the first version: for a night without input whose dated `--input-list` did not exist or that had a second, undated input; and beside an unreadable output. Undated inputs now belong to tonight alone, an absent list is left out, and a first dry run without exclusions decides whether there is any input.

## Cost

Up to two dry runs, which list and sample that input, for each preceding night without an output. The first three commands of an installation exit 4 if older input directories exist. So do those after a deletion of outputs whose input stays in the window.

## Tests

In `tests/integration/test_nightly_window.py`: `test_night_with_files_but_no_output_is_reported_until_it_is_sorted` and `test_night_whose_output_was_deleted_is_not_sorted_again` got exit status 0 before the fix. `test_nights_without_new_records_or_not_yet_due_need_no_output` has the ordinary cases. The original script passes. `test_other_inputs_do_not_make_a_night_without_input_unsorted` failed on the first version.
