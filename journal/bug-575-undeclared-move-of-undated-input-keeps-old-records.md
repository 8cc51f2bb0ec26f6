# Bug 575: undeclared move of undated input keeps old records

State: open

Class: wrong answer

Cause: Moved inputs

Known issue: A file that moves between undated inputs without a declaration and is corrected stays in both contents, with status 0.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Tests

- `tests/reproductions/known/bug_575_undeclared_move_of_undated_input_keeps_old_records.py`
