# Bug 134: a restored state publishes a job that was cancelled after the backup

State: continued

What release 2.0 left of it is [bug 594](bug-594-undeclared-restore-publishes-cancelled-job.md).

Found by the model tester "operations" (find 11), on 2b3457f.

## Symptom

The cancelled job was published without any command, because the runbook leaves the workers running.

## Cause

`JobRegistry::find_next_job` (`src/scheduler/jobs/job_registry.cc`) runs every unfinished job, and the backup cannot hold the cancellation.

## Fix

The runbook now has the steps of the known issue. No fix was built. Two remedies were examined.

- A marker of each cancellation beside the output would fix it, but stays for as long as any backup may be restored, and on S3 inside the output that `cancel` promises to empty.
- A new leader could stop a job whose staging directory is absent. A backup that precedes the record of that directory, as in the original script, would still publish, and a job whose directory a user deleted would no longer recover by itself.

## Tests

Expected failure in `tests/known_bugs/test_known_operations.py`: `test_restored_state_does_not_publish_a_job_that_was_cancelled_after_the_backup`. It would still fail if only the runbook got a step to review the jobs.

## What closed it

For a dataset, the cancellation appends `abort` to a log that is not restored with the state, and the restored job fails
with `transaction_aborted`. No option is needed.

A standalone job has no such place:

| | History A | History B |
|---|---|---|
| Events | The coordinator crashes with a queued job, and restarts. | A backup has that job. It is cancelled, and the backup is restored. |
| State and output afterwards | The job is queued, and has no staging directory. | The same bytes |
| Right result | It runs (P4). | It does not. |

A worker's higher epoch proves B only if a worker has seen a later leader, and a marker beside the output would have to
outlive every backup. So the operator declares B with `coordinator --restored`, which fails the unfinished jobs with
`state_restored` until their commands are repeated. It applies to the first epoch of that process only.
`test_restored_state_does_not_publish_a_job_that_was_cancelled_after_the_backup` has both forms.

## Independent review

By a model that did not write the above. It considered recognizing a restored state by its inode numbers or modification times. That finds a copy, but a restored snapshot has the same ones. Stopping all unfinished jobs at every start would break the promise that a restarted coordinator resumes. It ran the test of both forms. Verdict: the requirement stands for standalone jobs.
