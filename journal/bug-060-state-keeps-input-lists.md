# Bug 60: finished jobs grow the state until the coordinator aborts

State: fixed

Found by the model testers "coordinator" (find 3) and "design" (find D5), on 2b3457f.

## Symptom

Each finished job added its list to the state. Once a snapshot exceeded 2 GiB, the coordinator aborted, and so did each restart. Only discarding the state helped.

## Cause

`release_job` (`src/proto/persistent_state.cc`) keeps the input URLs, the file lists and, on S3, a hash for each range. The history is limited by its job count, not by its size, and a snapshot that protobuf cannot encode fails a check.

## Fix

`proto/job_history` trims the history whenever a job is added, and when a snapshot is read. Replay uses the same function, so an earlier release's oversized state shrinks while it is opened.

- A released job keeps a hash of its input URLs. Only the link to a late output and the request tag compared them.
- Cleaned-up jobs take at most 128 MiB, which bounds file lists, events and S3 hashes alike. The oldest leave first, and the newest stays.
- A record of a job that has left the history is ignored. It used to create an empty queued job.

Jobs that can still run cannot be erased, so a state above 1 GiB refuses new jobs, but continues and cancels its own. If it still outgrows protobuf's 2 GiB, the snapshot is skipped with a warning, and the segments stay.

The model tester "state2" (find 8) found that a full state still refused jobs after all were cancelled, because their URLs are dropped only when a job is added. The limit no longer counts the URLs of released jobs. `JobAdmissionTest.FullStateAcceptsANewJobAfterACancellation` covers it.

Rejected: clearing each list at the release. `status` shows the file lists of finished jobs, and a new list would need a new exception.

## Cost

Each new job measures the state twice. With very large file lists, the history has fewer than 1,000 jobs. `JobRecord.input_urls_hash` is a new optional field; the format version is unchanged.

## Tests

`test_state_does_not_keep_the_input_lists_of_finished_jobs` fails on e733443. `JobHistoryTest` covers a year of large jobs and the records of erased ones, `JobAdmissionTest.FullStateRefusesOnlyNewJobs` the refusal and its ordinary case, and `StateLogTest.StateAboveTheLimitOfASnapshotStaysInItsSegments` the skipped snapshot. These use the new limits, so they do not compile on the earlier code.

Once, outside CI: a script appended 19 cancelled jobs with 2.2 GB of URLs to a log in which 1.2 had accepted a job. The coordinator opened it with 2.6 GB of memory, finished that job, and wrote a snapshot of 117 MB, which a restart read. `coordinator/state_growth_crash.py` passes.
