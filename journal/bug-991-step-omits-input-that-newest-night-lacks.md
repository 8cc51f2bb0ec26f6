# Bug 991: step omits an input that the newest night lacks

State: open

Class: wrong answer

Cause: Printed steps

Known issue: The step for a `missed` night leaves out each `--input` for which the newest night has no directory. It exits with 0, and `--strict` passes until the next full sync.

Found by a model tester of the fixes. Release 2.0 has no such step. It is a remainder of bug 932.

## Cause

`add_template_inputs` in `sync/recorded_targets.cc` takes a template only if the newest other partition has recorded its URL, and a sync records no absent directory.

## Tests

- `tests/reproductions/dataset-leads/bug_991_step_omits_input_that_newest_night_lacks.py`
