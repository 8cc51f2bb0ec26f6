# Bug 760: slow listing reports outage

State: open

Class: broken promise

Cause: Messages

Known issue: A listing that takes over 10 s is reported as "storage is unavailable", although no request fails.

Found in release 2.0 by the model tester "scale".

## Tests

- `tests/reproductions/scale/bug_760_slow_listing_reports_outage.py`
