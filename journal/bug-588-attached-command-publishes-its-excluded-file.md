# Bug 588: attached command publishes its excluded file

State: open

Class: wrong answer

Cause: Second listing of the input

Known issue: A command that attaches with an added `--exclude` succeeds with the excluded file's records if another file changes before the seal.

Found in release 2.0 by the model tester "input".

## Tests

- `tests/reproductions/input/bug_588_attached_command_publishes_its_excluded_file.py`
