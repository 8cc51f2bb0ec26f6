# Bug 813: backup of new files is unreadable after rebuild

State: open

Class: broken promise

Cause: Backups of a dataset

Known issue: A backup that copies only new files is unreadable once a night has been rebuilt, because the rebuilt output reuses its path.

Found in release 2.0 by the model tester "operator".

## Cause

`choose_superseded_outputs` (`src/sync/rebuild_plan.cc`) gives a rebuilt output the deleted one's path and file names.

## Attempts

The manual no longer says that new files suffice for the outputs. A new path for a rebuilt output would make such a backup whole, but readers and scripts expect the night under its name.

## Tests

- `tests/reproductions/operator/bug_813_backup_of_new_files_is_unreadable_after_rebuild.py`
