# Bug 773: export requests every range

State: open

Class: broken promise

Cause: Requests for each range

Known issue: Each listing of a sorted output sends a HEAD for every range, a projected 64 minutes for a month.

Found in release 2.0 by the model tester "scale".

## Tests

- `tests/reproductions/scale/bug_773_export_requests_every_range.py`
