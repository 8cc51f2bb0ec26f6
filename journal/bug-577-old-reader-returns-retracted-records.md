# Bug 577: old reader returns retracted records

State: open

Class: wrong answer

Cause: Earlier releases

Known issue: Release 1.3, given an output's name, returns retracted or superseded records with status 0, and an output that is copied out of its dataset has them too.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Tests

- `tests/reproductions/known/bug_577_old_reader_returns_retracted_records.py`
