# Bug 1010: replace step doubles second overlapped source

State: fixed

Class: wrong answer

Cause: Corrections

Found by a model tester who ran printed steps and compared reads with a ledger. It is no regression.

## Symptom

`a.dat` and `b.dat` are sorted. A late `day.dat` has the records of both, and is pending as `overlapping`. The effect of its `replace` step names only `a.dat`, and has no warning. Both commands exit with 0, the dataset has the records of `b.dat` twice, and `read --strict` passes.

The fixer found a second form: two grown copies of one file each have a `replace` step, and a script that reads the status once runs both.

## Cause

An entry relates to one source, but its step's `--allow-overlap` admitted every overlap, including those that arose after the step was printed. The lookup also kept only one match for each table.

## Fix

Only a step that warns of it may repeat records.

- In a sync without `--input`, a file's URL in `--allow-overlap` admits no overlap with a live source. The step that warns has the override, `--allow-duplicate-records`.
- The lookup finds a second overlapping source. An entry with one has no `replace` step, and its message names the file to withdraw first.

A check against the recorded entry, which needs no option, cannot work: the step's own withdrawal plans the partition again, and so updates the entry before the second command reads it.

## Cost

A file that replaces several needs a manual withdrawal of all but one. An outdated step exits with 4 and leaves the file pending, with new steps. A command with `--input` admits every overlap, as in 2.0. No format or protocol changes.

## Tests

- `tests/reproductions/late-fixes/bug_1010_replace_step_doubles_second_overlapped_source.py`
- `tests/datasets/test_dataset_verdicts.py`: `test_copy_of_two_files_replaces_them_only_after_a_withdrawal` and `test_outdated_step_does_not_repeat_records`
