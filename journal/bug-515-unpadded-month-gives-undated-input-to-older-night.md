# Bug 515: unpadded month gives undated input to older night

State: open

Class: loss

Cause: Series and order of partitions

Known issue: With `{-month}` and an undated input, a correction of October's file retracts September's with status 0, and October keeps both contents.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_515_unpadded_month_gives_undated_input_to_older_night.py`
