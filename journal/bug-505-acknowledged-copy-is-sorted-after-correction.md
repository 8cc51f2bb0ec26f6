# Bug 505: acknowledged copy is sorted after correction

State: open

Class: wrong answer

Cause: Acknowledgements and pending files

Known issue: An acknowledged cut copy is sorted with status 0 when its original is corrected or withdrawn, so the removed records return.

Found in release 2.0 by the model tester "user".

## Tests

- `tests/reproductions/user/bug_505_acknowledged_copy_is_sorted_after_correction.py`
