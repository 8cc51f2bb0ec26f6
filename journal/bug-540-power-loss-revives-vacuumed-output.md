# Bug 540: power loss revives vacuumed output

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "storage".

## Symptom

On Btrfs, a power loss after a successful `vacuum` brings its outputs back, and no later one deletes them.

## Cause

No directory was synced before the log recorded the deletion.

## Fix

The directory is synced before the manifest goes, so no file outlives its manifest. The next vacuum deletes whatever has returned, as for bug 539.

## Cost

One `fsync` for each output.

## Tests

- `tests/reproductions/storage/bug_540_power_loss_revives_vacuumed_output.py`
