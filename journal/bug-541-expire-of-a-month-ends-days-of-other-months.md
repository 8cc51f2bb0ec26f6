# Bug 541: expire of a month ends days of other months

State: open

Class: loss

Cause: Completeness of a dataset's partitions

Known issue: In a layout of `{month}/{day}`, `expire --partition 01` ends January and also the first day of every other month, with status 0.

Found in release 2.0 by the model tester "guards".

## Tests

- `tests/reproductions/guards/bug_541_expire_of_a_month_ends_days_of_other_months.py`
