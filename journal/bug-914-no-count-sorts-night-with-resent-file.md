# Bug 914: no count sorts night with resent file

State: fixed

Class: broken promise

Found by a model tester of the fixes. Release 2.0 refuses both counts too, but sorts the night once the option is left out. The fix of bug 557 records the count, and that of bug 981 removed `--allow-empty` as the way to end it.

## Symptom

If a night has had `--expect-records`, and one of its uncompressed files repeats or overlaps an earlier night's, no count sorts it: its printed steps alternate between two counts until that file is excluded.

## Cause

The listing compares the count with all files, and the job with those that its claim has kept. `add_missed_steps` (`src/dataset/pending_steps.cc`) advises the count of whichever check has failed last.

## Fix

The job's count is the rule, as it is for compressed files and text. `check_record_count` in `src/input/input_listing.cc` leaves a surplus in several files of a dataset to the job, as it does for `--duplicate-files skip`. It still refuses a shortfall, and a single file with another count.

## Cost

A night of several uncompressed files with too many records fails after its maps with status 1, instead of before them with status 2. `--dry-run` does not find that surplus.

## Tests

- `tests/reproductions/late-fixes/bug_914_no_count_sorts_night_with_resent_file.py`
- `test_steps_reach_the_count_of_a_night_with_a_resent_file` in `tests/datasets/test_dataset_declarations.py`
