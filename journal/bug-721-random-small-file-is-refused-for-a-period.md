# Bug 721: random small file is refused for a period

State: open

Class: broken promise

Cause: Detection of the record size

Known issue: About two in a million small files of random records are refused for a false period, which is one night in 13 at 50,000 such files.

Found in release 2.0 by the model tester "limits".

## Tests

- `tests/reproductions/limits/bug_721_random_small_file_is_refused_for_a_period.py`
