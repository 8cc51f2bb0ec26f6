# Bug 646: advised rebuild command is not quoted

State: open

Class: security

Cause: Unchecked text in paths and messages

Known issue: The advised `--rebuild` command has the partition's name unquoted, so a producer's directory name can add a shell command to it.

Found in release 2.0 by the model tester "guards".

## Tests

- `tests/reproductions/guards/bug_646_advised_rebuild_command_is_not_quoted.py`
