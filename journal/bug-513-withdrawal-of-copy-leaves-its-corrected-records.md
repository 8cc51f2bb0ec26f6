# Bug 513: withdrawal of copy leaves its corrected records

State: open

Class: wrong answer

Cause: Copies of a source

Known issue: Withdrawing a copy whose original in another night was corrected exits with 0 and says that the dataset has none of its records, while nearly all stay.

Found in release 2.0 by the model tester "datasets".

## Tests

- `tests/reproductions/datasets/bug_513_withdrawal_of_copy_leaves_its_corrected_records.py`
