# Bug 667: urgent jobs starve long map

State: open

Class: hang

Cause: Starvation

Known issue: Urgent jobs that arrive more often than one gzip file takes to read abort its map or its second read for ever, without a `blocked_reason`.

Found in release 2.0 by the model tester "core-leads". A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 also listed it.

## Tests

- `tests/reproductions/core-leads/bug_667_urgent_jobs_starve_long_map.py`
