# Bug 670: restarts hide blocked reason

State: open

Class: hang

Cause: Health rules for workers

Known issue: A job that keeps losing workers while its coordinator restarts every 15 s never shows a `blocked_reason`.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Tests

- `DISABLED_RestartsOfTheCoordinatorDoNotHideTheBlock` in `src/scheduler/churn_test.cc`, which `tests/known_bugs/test_known_repeated_work.py` runs as an expected failure
