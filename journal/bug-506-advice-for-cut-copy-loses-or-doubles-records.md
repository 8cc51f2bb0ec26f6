# Bug 506: advice for cut copy loses or doubles records

State: open

Class: wrong answer

Cause: Acknowledgements and pending files

Known issue: For a cut copy of a sorted file, one step that `dataset status` advises loses records and the other doubles them, both with status 0.

Found in release 2.0 by the model tester "user".

## Tests

- `tests/reproductions/user/bug_506_advice_for_cut_copy_loses_or_doubles_records.py`
