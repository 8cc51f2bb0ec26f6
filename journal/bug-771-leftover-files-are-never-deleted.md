# Bug 771: leftover files are never deleted

State: open

Class: broken promise

Cause: Leftover files

Known issue: A cut-off worker's stored runs, a dead worker's late PUT, a forgotten job's staging files and a killed `generate`'s parts are never deleted.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Tests

- `test_staged_ranges_of_a_forgotten_job_are_deleted` in `tests/known_bugs/test_known_coordinator.py`. The other three kinds have no test.
