# Bug 629: default record size joins shorter records

State: open

Class: wrong answer

Cause: Detection of the record size

Known issue: Records whose size divides `--record-size`, such as 50 bytes under the default, are sorted in pairs with status 0.

It is what release 2.0 left of [bug 52](bug-052-misaligned-lines-with-nul.md), as a model tester's review of the journal found.

## Tests

- `tests/reproductions/known/bug_629_default_record_size_joins_shorter_records.py`
