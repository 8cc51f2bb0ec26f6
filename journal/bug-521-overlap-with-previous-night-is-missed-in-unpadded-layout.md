# Bug 521: overlap with previous night is missed in unpadded layout

State: open

Class: wrong answer

Cause: Series and order of partitions

Known issue: With `{-month}`, the overlap check of 1 October skips 30 September, so a grown copy is sorted twice with status 0.

Found in release 2.0 by the model testers "datasets" and "design".

## Tests

- `tests/reproductions/datasets/bug_521_overlap_with_previous_night_is_missed_in_unpadded_layout.py`
