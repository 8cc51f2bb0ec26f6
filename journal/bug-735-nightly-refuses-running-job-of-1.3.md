# Bug 735: nightly refuses running job of 1.3

State: fixed

Class: broken promise

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Symptom

A nightly command that comes while a job of release 1.3 still runs exits with 2.

## Cause

The coordinator refused the command's late job, because the earlier release's job had its output.

## Fix

That refusal is an unknown outcome while the other job is unfinished. The nightly command repeats it, and each attempt adopts what has been published.

## Cost

None.

## Tests

- `test_late_output_of_a_standalone_job_is_awaited_and_adopted`
