# Bug 656: directory read error aborts local command

State: fixed

Class: crash

Found in release 2.0 by the model testers "datasets" and "storage".

## Symptom

An error in reading the work directory ends a local `sort` or `dataset` command with SIGABRT, also
after its publication.

## Cause

`std::filesystem::directory_iterator` throws when it advances, even if it was constructed with an
error code.

## Fix

The work directory is read with `storage::read_directory`, whose error is reported.

## Cost

None.

## Tests

- `tests/reproductions/datasets/bug_656_directory_read_error_aborts_local_command.py`
- `tests/reproductions/storage/bug_656_readdir_error_aborts_finished_sort.py`
