# Bug 73: the duplicate check blocks the coordinator

State: fixed

First recorded in [duplicate-files.md](duplicate-files.md), and listed as open by the model tester "known", on 2b3457f.

## Symptom

With 150,000 such files, `status` took 12 s, and the worker was disconnected once. 500,000 files took 69 s.

## Cause

`InputSeal::check_duplicates` (`src/scheduler/jobs/input_seal.cc`) runs `find_duplicate_files` on the event loop.

## Fix

The operation that lists the input before the seal finds the duplicates too, on its own thread. The event loop only applies the result. If the maps' results have changed meanwhile, the operation is repeated.

An earlier change (d092c29) shortened the check only for distinct heads. A separate operation was rejected: it would copy the digests twice for `--exclude-sorted`.

## Cost

That operation gets a copy of the digests and of the inherited sources. The check takes as long as before, and also runs if the listing then shows a change.

## Tests

`test_coordinator_runs_during_the_duplicate_check` in `tests/faults/test_submission_limits.py` blocks the check at a fault point, and requires a status. It replaces an expected failure with 200,000 files, whose result depended on the machine's speed. The fault point is new, so the test could not run before the fix. The original script passes: with 150,000 files, a status took at most 0.4 s.
