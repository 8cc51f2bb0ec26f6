# Bug 734: dataset init adopts backup instead of night

State: open

Class: broken promise

Cause: Adoption

Known issue: `dataset init` adopts a backup whose name sorts first instead of its night, and every nightly command then exits with 2.

Found in release 2.0 by the model tester "operator".

## Tests

- `tests/reproductions/operator/bug_734_dataset_init_adopts_backup_instead_of_night.py`
