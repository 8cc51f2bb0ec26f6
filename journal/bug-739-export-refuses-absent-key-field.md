# Bug 739: export refuses absent key field

State: open

Class: broken promise

Cause: Export and compaction

Known issue: `dataset export` fails, and blames `--key`, if no record has an optional key field and one exceeds 128 KiB.

Found in release 2.0 by the model tester "design".

## Tests

- `tests/reproductions/design/bug_739_export_refuses_absent_key_field.py`
