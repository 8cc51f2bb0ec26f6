# Bug 566: renamed correction is added to original

State: open

Class: wrong answer

Cause: Corrections

Known issue: If a sorted file is deleted and its correction arrives under another name, the dataset holds both with status 0, where 1.3 exited with 4.

Found in release 2.0 by the model tester "dataset-leads". It is what release 2.0 left of [bug 232](bug-232-renamed-and-replaced.md).

## Tests

- `tests/reproductions/dataset-leads/bug_566_renamed_correction_is_added_to_original.py`
