# Bug 587: changed input admits files that a submission refuses

State: open

Class: loss

Cause: Second listing of the input

Known issue: If one file changes before the seal, the job also takes new files that its command would refuse, and sorts a CSV as lines or skips a source for its deduplicated output, with status 0.

Found in release 2.0 by the model tester "input".

## Tests

- `tests/reproductions/input/bug_587_changed_input_admits_files_that_a_submission_refuses.py`
