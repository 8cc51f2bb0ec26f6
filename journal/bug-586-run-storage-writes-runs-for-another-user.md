# Bug 586: run storage writes runs for another user

State: fixed

Class: security

Found in release 2.0 by the model tester "guards".

## Symptom

If another user creates the job's directory in run storage, runs are written there with mode 0644,
and that user reads them.

## Cause

`EEXIST` was taken for an earlier creation by a worker of the same job.

## Fix

`open_run_directory` accepts only a real directory of the service user. An upload elsewhere fails,
and the job goes on as in any outage of run storage. A submission also refuses run storage below
another user's entry in a sticky directory.

## Cost

Another user who takes the name denies that job its run storage.

## Tests

- `tests/reproductions/guards/bug_586_run_storage_writes_runs_for_another_user.py`
