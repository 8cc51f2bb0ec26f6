# Bug 775: long record multiplies rebalancing rounds

State: open

Class: broken promise

Cause: Long records

Known issue: One record of 2 KB raises the rounds of rebalancing from 12 to 53 at 4,008 ranges.

Found in release 2.0 by the model tester "scale".

## Tests

- `tests/reproductions/scale/bug_775_long_record_multiplies_rebalancing_rounds.py`
