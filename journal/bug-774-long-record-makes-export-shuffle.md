# Bug 774: long record makes export shuffle

State: open

Class: broken promise

Cause: Long records

Known issue: One record of 140 KB turns an export's merge into a sort of all input, a projected 700 TB of scratch for a month.

Found in release 2.0 by the model tester "scale".

## Tests

- `tests/reproductions/scale/bug_774_long_record_makes_export_shuffle.py`
