# Bug 73: the duplicate check blocks the coordinator

State: open

Known issue: With over 100,000 files whose first records overlap, the duplicate check blocks the coordinator for 10 s or more, and workers reconnect. The job still succeeds; wait, or deliver fewer and larger files.

First recorded in [duplicate-files.md](duplicate-files.md), and listed as open by the model tester "known", on 2b3457f.

## Symptom

With 150,000 such files, `status` took 12 s, and the worker was disconnected once. 500,000 files took 69 s.

## Cause

`InputSeal::check_duplicates` (`src/scheduler/jobs/input_seal.cc`) runs `find_duplicate_files` on the event loop.

## Fix

Not attempted yet. An earlier change (d092c29) shortened the check only for distinct heads.

## Tests

Expected failure in `tests/known_bugs/test_known_coordinator.py`: `test_duplicate_check_of_many_similar_files_disconnects_no_worker`. It is marked `large`, and its result depends on the machine's speed.
