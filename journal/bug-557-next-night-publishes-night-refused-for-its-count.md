# Bug 557: next night publishes night refused for its count

State: open

Class: wrong answer

Cause: Recorded options of a partition

Known issue: A night that `--expect-records` has refused is published, still cut, by the next night's command with status 0.

Found in release 2.0 by the model tester "operator".

## Tests

- `tests/reproductions/operator/bug_557_next_night_publishes_night_refused_for_its_count.py`
