# Bug 509: withdrawal of a night removes another nights file

State: open

Class: loss

Cause: Copies of a source

Known issue: Withdrawing a night that holds a resent copy removes the original's records from an earlier night, with status 0.

Found in release 2.0 by the model tester "user".

## Tests

- `tests/reproductions/user/bug_509_withdrawal_of_a_night_removes_another_nights_file.py`
