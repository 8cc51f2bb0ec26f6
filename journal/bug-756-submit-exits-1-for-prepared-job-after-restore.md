# Bug 756: submit exits 1 for prepared job after restore

State: fixed

Class: broken promise

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Symptom

After a restore of a state in which its job was prepared, a waiting `submit` exited with 1 and no error.

## Cause

The client took `prepared` for the end of any job.

## Fix

A command without `--prepare` that sees its job prepared exits with 3, and says to repeat it. It does not submit again by itself, since the backup may also lack a cancellation. A job that the backup lacks is submitted again, as before. One that has failed in the backup exits with 1 and that error, and the same command continues it.

## Cost

None.

## Tests

- `tests/reproductions/known/bug_756_submit_exits_1_for_prepared_job_after_restore.py`
- The chaos workloads no longer repeat a command that exits with 1.
