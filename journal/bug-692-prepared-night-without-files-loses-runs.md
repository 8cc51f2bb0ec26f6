# Bug 692: prepared night without files loses runs

State: open

Class: broken promise

Cause: Repeated work

Known issue: A prepared night whose files are all missing loses its runs, and an interrupted job of 1.x maps its input again after the upgrade.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Tests

- `test_prepared_night_keeps_its_runs_while_its_files_are_missing` in `tests/known_bugs/test_known_lost_preparation.py`. The job of 1.x has no test.
