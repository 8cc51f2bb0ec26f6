# Bug 990: step withdraws its own correction

State: open

Class: loss

Cause: Printed steps

Known issue: If a sync with `--changed-files replace` sorts a resent file's correction before the withdrawal of its `replace` step has ended, that withdraws the new content too. Every command exits with 0, and the dataset has neither content.

Found by a model tester of the fixes, in a history of concurrent commands. The withdrawal of release 2.0 selects its files once, so the fix of bug 820 caused it.

## Cause

After its job, `withdraw_files` in `sync/withdrawal.cc` calls `plan_withdrawals` again, and `select_files` takes the last row of each matching URL. That is now the correction, which was sorted after the command's own withdrawal. The step's second command skips it as withdrawn content. `StepBuilder::format_withdrawal` in `dataset/pending_steps.cc` names only the URL, and not the content that the step promises to remove.

## Tests

- `tests/reproductions/dataset-leads/bug_990_step_withdraws_its_own_correction.py`
