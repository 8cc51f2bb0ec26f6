# Bug 504: pending overlap is sorted after 31 nights

State: open

Class: wrong answer

Cause: Acknowledgements and pending files

Known issue: A pending or acknowledged overlapping copy is sorted with status 0 once later nights push its original out of the window of 31 partitions, which doubles its records.

Found in release 2.0 by the model tester "user".

## Tests

- `tests/reproductions/user/bug_504_pending_overlap_is_sorted_after_31_nights.py`
