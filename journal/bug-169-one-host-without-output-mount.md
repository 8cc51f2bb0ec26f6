# Bug 169: one host that cannot write the output fails the job

State: open

Known issue: If a host with three or more workers loses its output mount or has it read-only, the job can fail with `output_unwritable` although other hosts can write; repair or stop that host and repeat the command, which keeps the finished work.

Found by the model tester "core" (find 2), on 2b3457f.

## Symptom

The job fails within a second, naming a path that the other hosts can write.

## Cause

`TaskSet::handle_failure` fails a job once a task has failed on three workers, whatever their hosts. The broken host has the only free slots.

## Fix

Not attempted, for lack of time. Counting hosts, as `MapStage` does for unreadable input, should do. A mount that is merely absent is now [unavailable](bug-007-output-beneath-mount-point.md) to a worker that knows it, which does not count towards that limit.

## Tests

`test_job_outlasts_one_host_that_cannot_write_the_output` is the expected failure.
