# Bug 656: directory read error aborts local command

State: open

Class: crash

Cause: Directory traversal

Known issue: An error in reading the work directory ends a local `sort` or `dataset` command with SIGABRT, also after its publication.

Found in release 2.0 by the model testers "datasets" and "storage".

## Tests

- `tests/reproductions/datasets/bug_656_directory_read_error_aborts_local_command.py`
- `tests/reproductions/storage/bug_656_readdir_error_aborts_finished_sort.py`
