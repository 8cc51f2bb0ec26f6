# Bug 525: adopted name blocks all new nights

State: open

Class: broken promise

Cause: Series and order of partitions

Known issue: If an adopted name sorts after the new nights, as `claims` or an unpadded September does, sync reports those nights as `missed` instead of sorting them.

Found in release 2.0 by the model testers "operator" and "dataset-leads".

## Tests

- `tests/reproductions/operator/bug_525_adopted_name_blocks_all_new_nights.py`
- `tests/reproductions/dataset-leads/bug_525_unpadded_month_blocks_october_after_adoption.py`
