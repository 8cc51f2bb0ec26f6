# Bug 117: the status drops advice and warnings, misestimates, and misses lost workers

State: open

Known issue: The status can drop its deadline warning or its advice for an omitted file, estimates too early a finish just after a coordinator restart, and misses workers that a stopped job lost. Check `omitted_files`, `deadline` and `rangesort workers` directly.

Found by the model tester "status" (finds 2 to 6), on 2b3457f.

## Symptom

A late job for another file removed the advice to repair an omitted one. A suspended or blocked job lost its deadline warning. After a restart, 30 s of work showed as 1.5 s. A prepared job showed no lost worker after its runs were gone. Cancelling a failed job added its idle time to the elapsed time, tasks that ended at a suspension showed as superseded, and the page's default job could hide a newer warning.

## Cause

`JobRegistry::record_late_output` does not check which files the late job sorted. `fill_queued_status` (`src/scheduler/jobs/job_statistics.cc`) ignores the job's own speed. `ProgressEstimator` probably counts the results of reconnecting workers as progress of that instant. Only the running job is told of a lost worker.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_capacity.py`: `test_prepared_job_counts_a_lost_worker`. It covers only the lost worker of a prepared job.
