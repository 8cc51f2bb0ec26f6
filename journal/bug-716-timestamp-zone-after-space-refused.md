# Bug 716: timestamp zone after space refused

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "public".

## Symptom

Timestamps with a space before the zone, such as BigQuery's `08:30:00 UTC`, fail the job.

## Cause

The parser took no space before the zone, and no `UTC`.

## Fix

It takes both.

## Cost

None.

## Tests

- `tests/reproductions/public/bug_716_timestamp_zone_after_space_refused.py`
