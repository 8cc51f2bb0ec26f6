# Bug 663: restart forgets discard runs

State: fixed

Class: hang

Found in release 2.0 by the model tester "history". It is what release 2.0 left of [bug 95](bug-095-drain-drops-runs.md).

## Symptom

After a coordinator restart, a worker that was drained with `--discard-runs` waited again without limit.

## Cause

The log recorded the drain, but not the option.

## Fix

The same record has `discarding_incarnations`, from which each new session takes the option.

## Cost

One new field in the state log.

## Tests

- `tests/reproductions/history/bug_663_restart_forgets_discard_runs.py`
