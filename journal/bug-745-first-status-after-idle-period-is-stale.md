# Bug 745: first status after idle period is stale

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

The first `/api/status` after an idle period has the nights of the previous request, under the present time.

## Cause

A request only started the read of a log, and returned the previous one.

## Fix

If the previous read is over 5 s old, the request waits up to 1 s for the new one. Each dataset has its `read_time`, for storage that is slower.

## Cost

Such a request delays the HTTP thread by up to 1 s.

## Tests

- `tests/reproductions/dataset-leads/bug_745_first_status_after_idle_period_is_stale.py`
