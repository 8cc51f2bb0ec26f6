# Bug 594: undeclared restore publishes cancelled job

State: fixed

Class: wrong answer

It is what release 2.0 left of [bug 134](bug-134-restored-state-revives-cancelled-job.md), as a model tester's review of the journal found.

## Symptom

A state that is restored without `--restored` publishes a job that was cancelled after the backup,
although surviving workers could reveal the restore.

## Cause

Only the state knew of a standalone job's cancellation.

## Fix

The leader tells each worker of every durable cancellation, with the time of the job's last
submission, and workers repeat them in `Hello`. A job that is unfinished and was not submitted since
fails as `state_restored`, before that worker gets a task.

The review proposed the highest confirmed segment as the evidence. That shows a restore, but not
which jobs predate it: a worker that connects late, or again after a raised epoch, would fail jobs
that the operator has repeated meanwhile. A cancellation names its job and its submission, so
repeating it is harmless.

Workers keep this in memory. If none survives, or a new one finishes the job first, the state and
the output are those of a crash with a queued job, and only `--restored` tells them apart: bug 801.

## Cost

One message for each worker and cancellation, and at most 1,000 ids in `Hello`. The protocol has
changed.

## Tests

- `test_worker_reveals_a_cancellation_that_the_restored_state_lacks`
