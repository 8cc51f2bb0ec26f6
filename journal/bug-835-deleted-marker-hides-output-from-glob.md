# Bug 835: deleted marker hides output from glob

State: open

Class: wrong answer

Cause: Files that a listing omits

Known issue: On MinIO, a glob lacks an output whose key is or was an object, even under `--strict`.

Found in release 2.0 by the model tester "clients".

## Cause

`expand_directories`, `src/client/output_globs.cc`, checks neither `possible_prefixes` nor delete markers. For jobs, `src/input/deleted_markers.cc` returns early if all listed files belong to sorted outputs.

## Tests

- `tests/reproductions/clients/bug_835_deleted_marker_hides_output_from_glob.py`
