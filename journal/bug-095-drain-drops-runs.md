# Bug 95: drain deletes the runs of a job that is not running

State: fixed

Found by the model tester "history" (find H4), on 2b3457f.

## Symptom

The worker deleted its eight runs and exited while another was idle. The night's command reran all eight maps.

## Cause

`Dispatcher::check_session` (`src/scheduler/dispatcher.cc`) asked only the running job whether it needs the holder.

## Fix

A draining worker stays while any unreleased job may have runs on it (`needs_relocation`). A suspended job moves them when it runs again. For a prepared or failed job, `RunRelocation` (`src/scheduler/jobs/run_relocation.h`) asks for inventories and repeats the maps once no job is running. It is no execution: it logs one event, and leaves the job's state, counters and expiry alone. If that job continues, it inherits the running maps. Any other job, or a takeover, aborts them, and they start again later.

The drain gives up a map that fails on all workers, and all maps if no other worker has the memory for them or none progresses for 5 minutes. Waiting instead was rejected: a job that has failed for its input or for scratch would keep a host, and the records on it, for 48 hours, and the documented removal of all hosts would not end.

The model tester "scratch5" found that deleted input cost a drain minutes, since each map had its own retries and backoff (find 2, a regression). Once one map is given up for unreadable input, later ones get no retry for that cause. `test_drain_does_not_retry_every_map_of_deleted_input` counted too many attempts before.

A restart of the only other worker still ends the relocation at once, and a short absence of its scratch mount gives up some maps (find 3). A grace period was not built, for lack of time to test it. The expected failure is `test_drain_waits_for_a_restart_of_the_only_other_worker`.

Queueing a prepared job at the drain was rejected too. It could fail and alert without any command, and its retention would start again.

## Cost

A drain takes as long as those maps. A worker has one active run set, so with such runs it also waits for the running and queued jobs; its `problem` then names the job to `cancel`. The moved runs of a failed job occupy the scratch of the other workers. Protocol and state are unchanged.

## Tests

All cases of `tests/faults/test_drain_of_stopped_jobs.py` failed before, since the runs were deleted at once. The original script passes. `DrainingWorkerDoesNotCountAsLargeEnoughToDecode` now answers the inventory request of the drain, within the same time.

`test_drain_of_the_last_worker_keeps_the_runs_of_a_prepared_job_for_its_successor` in `tests/known_bugs/test_known_capacity.py` is the expected failure.

The model tester "final5" showed the price of retrying only the first unreadable map: with one deleted file and one worker that lacks the input's mount, 56 of 80 maps were given up instead of 2. Release 1.2 gives up all of them, so the rule stays. This case has no expected failure of its own.

## Release 2.0

A worker that holds the last copy of a stopped job's runs stays `draining` until they have moved or the job is released, and its `problem` names the job and the cause. A failed move is repeated when a worker joins, after 5 minutes, or with another `drain`. `drain --discard-runs` gives the earlier behaviour. That flag is not logged: after a takeover the worker waits again, which loses nothing. The tests are now in `tests/faults/test_drain_of_stopped_jobs.py`.

With [run storage](run-storage.md), the worker uploads those runs instead, so even the last one can leave: `test_prepared_job_outlives_its_last_worker_and_its_coordinator`.
