# Bug 994: repeated step withdraws its correction

State: open

Class: loss

Cause: Printed steps

Known issue: If the interrupted withdrawal of a `replace` step is repeated after a sync with `--changed-files replace` has sorted the new content, it withdraws that too. The step exits with 0, and the dataset has neither content.

Found by a model tester of the fixes. Release 2.0 has no such step. In bug 990 one command does the same.

## Cause

`StepBuilder::format_withdrawal` in `dataset/pending_steps.cc` names a URL, and `select_files` in `sync/withdrawal.cc` takes the content that was last sorted there. The second command of the step then skips its file as withdrawn content and exits with 0, although its `--allow-overlap` names that file.

## Tests

- `tests/reproductions/dataset-leads/bug_994_repeated_step_withdraws_its_correction.py`
