# Bug 787: correction in undated input is added to original

State: open

Class: wrong answer

Cause: Corrections

Known issue: In an undated input, a correction of all records under a name that an earlier night used is sorted beside its original with status 0.

Found in release 2.0 by the model tester "dataset-leads". A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 also listed it.

## Tests

- `tests/reproductions/dataset-leads/bug_787_correction_in_undated_input_is_added_to_original.py`
