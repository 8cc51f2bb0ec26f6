# Bug 163: a job fails while the preceding job's runs are being deleted

State: open

Known issue: With tight scratch and a slow disk, a queued job can fail with `scratch_exhausted` while the preceding job's runs are still being deleted. Repeat its command once `rangesort workers` shows the space as free.

Found by the model tester "core" (find 7), on 2b3457f.

## Symptom

Each of two jobs fitted alone. The second failed seconds before the space was free.

## Cause

`WorkerService::delete_runs` (`src/worker/worker_service.cc`) deletes in the background while the next job starts. `ExecutionContext::report_shortage` fails it without a wait, because its 30 s count from the last join or departure (bug 78).

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_scratch.py`: `test_job_waits_for_the_deletion_of_the_runs_of_the_preceding_job`. It blocks the deleting thread instead of slowing the disk.
