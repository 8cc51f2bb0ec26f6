# Bug 540: power loss revives vacuumed output

State: open

Class: broken promise

Cause: Deletion of a dataset's outputs

Known issue: On Btrfs, a power loss after a successful `vacuum` brings its outputs back, and no later one deletes them.

Found in release 2.0 by the model tester "storage".

## Tests

- `tests/reproductions/storage/bug_540_power_loss_revives_vacuumed_output.py`
