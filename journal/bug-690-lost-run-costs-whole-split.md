# Bug 690: lost run costs whole split

State: open

Class: broken promise

Cause: Repeated work

Known issue: A lost run of text, of one zstd frame, or of any stream after a takeover costs its whole split again.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Tests

- `test_lost_run_of_one_zstd_frame_costs_less_than_its_file` in `tests/known_bugs/test_known_lost_runs.py`
