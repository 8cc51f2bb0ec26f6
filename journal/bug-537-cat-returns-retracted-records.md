# Bug 537: cat returns retracted records

State: open

Class: wrong answer

Cause: Deletion of a dataset's outputs

Known issue: After a correction with the default settings, `cat` of a night's range files, which 1.3 called safe, returns both contents with status 0.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Tests

- `tests/reproductions/known/bug_537_cat_returns_retracted_records.py`
