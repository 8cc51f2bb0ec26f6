# Bug 789: CSV cut in last field is accepted

State: open

Class: wrong answer

Cause: Truncated files

Known issue: A CSV file that is cut inside its last field is sorted with a wrong value and status 0.

Found in release 2.0 by the model tester "user".

## Tests

- `tests/reproductions/user/bug_789_csv_cut_in_last_field_is_accepted.py`
