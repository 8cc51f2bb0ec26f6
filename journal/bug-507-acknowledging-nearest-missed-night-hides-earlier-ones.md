# Bug 507: acknowledging nearest missed night hides earlier ones

State: open

Class: wrong answer

Cause: Acknowledgements and pending files

Known issue: Of several missed nights before the first partition only the nearest is reported, and acknowledging or expiring it hides all earlier ones.

Found in release 2.0 by the model tester "dataset-leads". It is what release 2.0 left of [bug 231](bug-231-night-before-the-first.md).

## Tests

- `tests/reproductions/dataset-leads/bug_507_acknowledging_nearest_missed_night_hides_earlier_ones.py`
