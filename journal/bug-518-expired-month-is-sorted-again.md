# Bug 518: expired month is sorted again

State: open

Class: wrong answer

Cause: Series and order of partitions

Known issue: `dataset init --expired` has no effect if the root has no night left or the key is spelled differently, so a resent file of that month is sorted again with status 0.

Found in release 2.0 by the model tester "operator".

## Tests

- `tests/reproductions/operator/bug_518_expired_month_is_sorted_again.py`
