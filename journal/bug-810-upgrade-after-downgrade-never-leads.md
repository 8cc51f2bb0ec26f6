# Bug 810: upgrade after downgrade never leads

State: open

Class: broken promise

Cause: Earlier releases

Known issue: After a downgrade and another upgrade, the package's coordinator waits for its former cluster id until the saved id is deleted.

Found in release 2.0 by the model tester "operator".

## Cause

`--cluster-id saved` (`deploy/rangesort-coordinator.service`, `state_directory.cc`) outlives the downgrade, whose steps do not delete `~/.local/state/rangesort`.

## Tests

- `tests/reproductions/operator/bug_810_upgrade_after_downgrade_never_leads.py`
