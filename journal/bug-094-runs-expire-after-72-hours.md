# Bug 94: workers delete runs after 72 hours, whatever --retain-failed says

State: continued

What release 2.0 left of it is [bug 687](bug-687-clock-jump-expires-jobs.md).

Found by the model testers "coordinator" (find 9), "operator" (find 18), "datapath" (find 11) and "design", on 2b3457f.

## Symptom

With `--retain-failed 168h`, a job that was continued after four days repeated every map. The clock steps were found by reading.

## Cause

`run_retention` (`src/worker/worker.h`) is a constant, which `WorkerService::maintain_scratch` applies to all runs. It uses the wall clock, as does `JobRegistry::maintain_jobs` for the expiry of jobs.

## Fix

`Welcome` carries `--retain-failed`. A worker keeps unused runs for 24 hours longer than that, and for at least 72 hours. A restarted worker deletes none by age until a coordinator has answered, or it has run for 72 hours.

The model tester "scratch3" found that with b16156e a worker applied its own retention to the subdirectories of another cluster (find 7). Each subdirectory now records its retention, and a worker stays with its cluster's (bug 136).

A running worker measures ages with a monotonic clock, and `Welcome` names the sets of all unreleased jobs, whose age then starts again. A worker's clock thus deletes no run of a job that its coordinator knows, unless that run is in another worker's unlocked subdirectory.

A running coordinator is monotonic too. One that starts cannot tell a wrong clock from days of downtime: both give it the same log and the same time. Counting only its uptime was rejected, since the coordinator of `sort` has almost none, and records would outlive `--retain-failed`.

## Cost

Two new fields in the protocol. A worker that finds no coordinator keeps old runs for up to 72 hours after its start.

## Tests

`test_runs_are_kept_for_the_time_of_retain_failed` in `tests/faults/test_run_lifetime.py` found the runs deleted before. The three original scripts pass. It now uses runs of a job that the coordinator lacks, since the others no longer expire on the worker. `test_runs_of_a_prepared_job_survive_a_forward_step_of_the_clock_of_their_worker` found the runs deleted with the first fix. The coordinator's case has the expected failure `test_coordinator_whose_clock_is_days_ahead_keeps_a_failed_job`. It runs a unit test, since the program is static and a test cannot set its clock.

`test_cluster_with_a_shorter_retention_keeps_the_runs_of_another` in `tests/faults/test_shared_scratch.py` found the runs deleted with b16156e. `KeepsFilesOfAnAbsentWorkerForItsOwnRetention` covers the hourly scan.

## The requirement

A start after four days of downtime, and a start at once with a clock that is four days ahead, have the same log and the
same time. The first must expire the job, and the second must not. A delay of the first expiry would not help, since a
running coordinator's time is monotonic from its start. The service now starts after `time-sync.target`, and the manual
states the requirement under "Clocks". `test_coordinator_starts_after_the_clock_is_synchronized` checks the unit; no test
runs a real time daemon.

## Independent review

By a model that did not write the above. It looked for a second clock. S3 and a file server have one, but a local state has none, so the pair remains. The only safe default is never to expire a job at a start, which would break `--retain-failed` for a short-lived coordinator. The loss is time, and no record. Verdict: the requirement stands. The test reads the unit file, so it does not show that the declaration delays a start.
