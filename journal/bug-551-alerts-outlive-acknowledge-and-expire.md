# Bug 551: alerts outlive acknowledge and expire

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

After a refused or failed night is acknowledged or expired, its alert keeps firing.

## Cause

Refusals and job metrics came from the coordinator's state alone.

## Fix

The monitor lists the partitions that have expired or have only acknowledged entries. Their refusals, and the metrics of their failed jobs and of jobs with omitted files, are left out.

## Cost

None.

## Tests

- `tests/reproductions/dataset-leads/bug_551_alerts_outlive_acknowledge_and_expire.py`
