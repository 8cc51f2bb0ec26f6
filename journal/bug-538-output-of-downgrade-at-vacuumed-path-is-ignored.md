# Bug 538: output of downgrade at vacuumed path is ignored

State: open

Class: wrong answer

Cause: Deletion of a dataset's outputs

Known issue: An output that 1.3 writes at a vacuumed path during a downgrade is neither adopted nor reported, so its records are missing with status 0.

Found in release 2.0 by the model tester "operator".

## Tests

- `tests/reproductions/operator/bug_538_output_of_downgrade_at_vacuumed_path_is_ignored.py`
