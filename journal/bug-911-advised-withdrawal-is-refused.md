# Bug 911: the advised withdrawal is refused beside another correction

State: open

Class: broken promise

Cause: Corrections

Known issue: If an output needs a rebuild to remove records, and two of its files are corrected of which one has had a copy, the withdrawal that `dataset status` advises exits with 2, because the other file has changed.

Found by the ledger test, with only corrections, rebuilds and maintenance among its operations.

## Symptom

The step's first command is refused, and changes no record. Both files stay pending.

## Tests

`test_advice_resolves_two_corrections_of_which_one_has_a_copy` in `tests/ledger/test_ledger.py`
