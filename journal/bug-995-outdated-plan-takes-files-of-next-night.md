# Bug 995: outdated plan takes the files of the next night

State: fixed

Class: wrong answer

Found by a model tester of the fixes. Release 2.0 has it too. It is a remainder of bug 988.

## Symptom

A nightly command with an undated input that is paused after its plan, until the next night is sorted, sorts that night's late files into its own.

## Cause

A plan outlasted the entries of other partitions, even one that took its input, and its job sorted whatever it listed there.

## Fix

A change of the owner of an input voids a plan that has not begun. After its `begin`, the rule of [bug 989](bug-989-renamed-correction-during-outage-is-added.md) keeps the job to the planned versions, also under a reused name.

## Cost

See bug 989.

## Tests

- `tests/reproductions/dataset-leads/bug_995_outdated_plan_takes_files_of_next_night.py`
- `test_paused_night_takes_no_later_delivery_from_a_reused_input` in `tests/datasets/test_dataset_sync_faults.py`
