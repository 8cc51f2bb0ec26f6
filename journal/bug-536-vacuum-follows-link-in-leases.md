# Bug 536: vacuum follows link in leases

State: open

Class: loss

Cause: Deletion of a dataset's outputs

Known issue: `vacuum` follows a link in `_dataset/leases`, and deletes the files there whose names end with a number, with status 0.

Found in release 2.0 by the model tester "guards".

## Tests

- `tests/reproductions/guards/bug_536_vacuum_follows_link_in_leases.py`
