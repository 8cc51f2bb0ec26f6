# Bug 163: a job fails while the preceding job's runs are being deleted

State: fixed

Found by the model tester "core" (find 7), on 2b3457f.

## Symptom

Each of two jobs fitted alone. The second failed seconds before the space was free.

## Cause

`WorkerService::delete_runs` (`src/worker/worker_service.cc`) deletes in the background while the next job starts. `ExecutionContext::report_shortage` fails it without a wait, because its 30 s count from the last join or departure (bug 78).

## Fix

The 30 s count from the start of the shortage, and start again with each stored run; see [bug 78](bug-078-losses-postpone-shortage.md). A deletion frees space file by file, so the job continues while it frees one run's space in 30 s. A disk that is slower than that counts as stalled elsewhere too.

## Cost

That of bug 78.

## Tests

`ShortageTest.EachShortageOnAnUnchangedClusterGetsItsTimeout`. Before the fix, the job failed at once. The former expected failure, which blocked the deleting thread, passed before it was removed for its 31 s of waiting. The original script passes.
