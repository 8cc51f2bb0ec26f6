# Bug 544: export omits night without warning

State: open

Class: wrong answer

Cause: Completeness of a dataset's partitions

Known issue: `dataset export` leaves out a night that has no output without any warning, and `read --strict` accepts the export.

Found in release 2.0 by the model tester "clients".

## Tests

- `tests/reproductions/clients/bug_544_export_omits_night_without_warning.py`
