# Bug 990: step withdraws its own correction

State: fixed

Class: loss

Found by a model tester of the fixes, in a history of concurrent commands. The withdrawal of release 2.0 selects its files once, so the fix of bug 820 caused it.

## Symptom

If a sync with `--changed-files replace` sorts a resent file's correction before the withdrawal of its `replace` step has ended, that withdraws the new content too. Every command exits with 0, and the dataset has neither content.

## Cause

After its job, `withdraw_files` in `sync/withdrawal.cc` calls `plan_withdrawals` again, and `select_files` takes the last row of each matching URL. That is now the correction, which was sorted after the command's own withdrawal.

## Fix

A command withdraws at most one content of a file. Later rounds leave out each URL whose content an earlier round has withdrawn in that partition, and still take other matching files, as bug 820 requires.

## Cost

None.

## Tests

- `tests/reproductions/dataset-leads/bug_990_step_withdraws_its_own_correction.py`
