# Bug 646: advised rebuild command is not quoted

State: fixed

Class: security

Found in release 2.0 by the model tester "guards".

## Symptom

The advised `--rebuild` command has the partition's name unquoted, so a producer's directory name can add a shell command to it.

## Cause

Four messages put a name or a root into a command as it was.

## Fix

They quote it for the shell, and escape its glob characters.

## Cost

None.

## Tests

- `tests/reproductions/guards/bug_646_advised_rebuild_command_is_not_quoted.py`
