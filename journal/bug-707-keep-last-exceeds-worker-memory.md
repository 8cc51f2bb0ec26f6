# Bug 707: keep last exceeds worker memory

State: open

Class: broken promise

Cause: Memory bounds

Known issue: `--keep last` holds a row for each reducer outside `--memory`, which is 32 MiB with records of 16 MiB.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Tests

- `DISABLED_PendingRecordIsNotCopiedToTheHeap` in `src/output/duplicate_filter_test.cc`, which `tests/known_bugs/test_known_text.py` runs as an expected failure
