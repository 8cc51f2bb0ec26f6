# Bug 545: strict export omits unadopted night

State: open

Class: wrong answer

Cause: Completeness of a dataset's partitions

Known issue: `dataset export --strict` succeeds without a night that is not adopted yet.

Found in release 2.0 by the model tester "clients".

## Tests

- `tests/reproductions/clients/bug_545_strict_export_omits_unadopted_night.py`
