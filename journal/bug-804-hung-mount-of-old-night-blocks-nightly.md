# Bug 804: hung mount of old night blocks nightly

State: open

Class: hang

Cause: Hung mounts

Known issue: While the mount of an earlier night's input hangs, the nightly command sorts nothing, and ignores `--timeout`, SIGTERM and SIGINT.

Found in release 2.0 by the model tester "operator".

## Cause

`src/sync/dataset_sync.cc` (`select_partitions`, `record_settings`, `sync_targets`) reads all inputs on the main thread. The timeout is checked only in `CoordinatorClient::check_deadline`. `src/base/signals.cc` blocks both signals and only sets a flag, so they cannot interrupt a killable wait, not even when repeated.

## Tests

- `tests/reproductions/operator/bug_804_hung_mount_of_old_night_blocks_nightly.py`
