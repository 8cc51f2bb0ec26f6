# Bug 559: coordinator outage drops exclusion of night

State: open

Class: wrong answer

Cause: Recorded options of a partition

Known issue: If the coordinator is down during a night's command, the next night's sorts it without its `--exclude`, with status 0.

Found in release 2.0 by the model tester "operator".

## Tests

- `tests/reproductions/operator/bug_559_coordinator_outage_drops_exclusion_of_night.py`
