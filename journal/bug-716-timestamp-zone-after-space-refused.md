# Bug 716: timestamp zone after space refused

State: open

Class: broken promise

Cause: Refusal of valid input

Known issue: Timestamps with a space before the zone, such as BigQuery's `08:30:00 UTC`, fail the job.

Found in release 2.0 by the model tester "public".

## Tests

- `tests/reproductions/public/bug_716_timestamp_zone_after_space_refused.py`
