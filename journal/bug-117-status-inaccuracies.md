# Bug 117: the status drops advice and warnings, misestimates, and misses lost workers

State: fixed

Found by the model tester "status" (finds 2 to 6), on 2b3457f.

## Symptom

A late job for another file removed the advice to repair an omitted one. A suspended or blocked job lost its deadline warning. After a restart, 30 s of work showed as 1.5 s. A prepared job showed no lost worker after its runs were gone. Cancelling a failed job added its idle time to the elapsed time, tasks that ended at a suspension showed as superseded, and the page's default job could hide a newer warning.

## Cause

`JobRegistry::record_late_output` did not check which files the late job left out. A job's speed was known only to its execution, and results that reconnecting workers brought counted as progress of that instant. Only the running job was told of a lost worker, or of the end of an attempt.

## Fix

- A late job is not recorded as the successor of a job one of whose bad files it omits too.
- The counters in the log hold the job's time at its last known speed. The deadline warning uses it while the job is suspended, and after a restart. A finish time still needs samples of the present execution.
- A blocked or queued job without a speed is judged by the latest succeeded job of at least half its size. Without one, nothing is known, and the warning comes at the deadline.
- The samples restart when a worker joins or lists its runs, and 0.8 s after an attempt is adopted, when a heartbeat has brought its progress.
- Every planned job that is not released counts a lost worker, except one of `sort`, which ends its own workers. `maps.completed` counts finished maps also after a loss, as for a running job; the manual now says so.
- The end of a stopped job adds its idle time to `stopped_seconds`.
- An aborted attempt whose result is kept is shown as completed.
- The page's default is the job that ended last.

Rejected: a speed from the job's progress and phase times, which needs no new state. It includes stalls, so a job that had been blocked for an hour would warn falsely.

The estimate still needs tasks that report their progress. If all tasks jump from 0 to 1 together, the first wave looks instantaneous, and the estimate is early until the third.

The model tester "moves3" found two regressions of the first version. Every join restarted the estimate, so a worker in a crash loop suppressed the deadline warning (find 3); only a join with results does now. And an earlier job's outage counted as a queued job's duration (find 5); a running job of a comparable size now decides. `test_restarting_worker_does_not_suppress_the_deadline_warning` and `test_queued_job_is_not_compared_with_the_outage_of_an_earlier_job` failed before.

## Cost

The state gains an optional field. A lost worker costs two log records for each retained job.

## Tests

`tests/integration/test_status_accuracy.py` has a test for each part, which also checks the page in Chromium. Each failed before the fix on its assertion; after the restart, the estimate was 1.9 s for at least 29 s of work. The report has no scripts.
