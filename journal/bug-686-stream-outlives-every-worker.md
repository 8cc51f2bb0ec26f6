# Bug 686: stream outlives every worker

State: open

Class: hang

Cause: Repeated work

Known issue: A compressed stream is one map, so it never ends if no worker lives that long, and without `--run-storage` frequent losses livelock any job.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Tests

- `test_stream_advances_although_no_worker_lives_to_its_end` in `tests/known_bugs/test_known_lost_runs.py`
