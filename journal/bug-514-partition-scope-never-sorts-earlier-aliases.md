# Bug 514: partition scope never sorts earlier aliases

State: open

Class: broken promise

Cause: Copies of a source

Known issue: After a switch to `--identity-scope partition`, a night's earlier aliases are never sorted, even by a rebuild, so it stays incomplete with status 0.

Found in release 2.0 by the model tester "datasets".

## Tests

- `tests/reproductions/datasets/bug_514_partition_scope_never_sorts_earlier_aliases.py`
