# Bug 585: run cleanup follows link of another user

State: fixed

Class: loss

Found in release 2.0 by the model tester "guards".

## Symptom

If another user puts a link into a shared `--run-storage` directory, a job's cleanup follows it and
deletes a published output.

## Cause

The cleanup deleted whatever a recursive listing of `_runs-JOB_ID` returned, and that listing
follows links.

## Fix

`open_run_directory` accepts only a real directory of the service user. The cleanup unlinks its
entries relative to that descriptor, and leaves anything else alone.

## Cost

None.

## Tests

- `tests/reproductions/guards/bug_585_run_cleanup_follows_link_of_another_user.py`
- `test_cleanup_follows_no_link`
