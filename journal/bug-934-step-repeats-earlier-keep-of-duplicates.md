# Bug 934: step repeats earlier keep of duplicates

State: fixed

Class: wrong answer

Found by a model tester of the fixes. Release 2.0 has no such step.

## Symptom

If a night was last sorted with `--duplicate-files keep`, any printed `sync` step also sorts its pending `overlapping` files, whose records are then held twice.

## Cause

`make_recorded_target` in `sync/recorded_targets.cc` continues with the recorded `duplicate_files`, although `merge_requests` takes that option from each command, and the commands since have not had it. The step's record counts do not include those files.

## Fix

A pending copy shows that a later command lacked the option, so a recorded `keep` then does not apply.

## Cost

None.

## Tests

- `tests/reproductions/dataset-leads/bug_934_step_repeats_earlier_keep_of_duplicates.py`
