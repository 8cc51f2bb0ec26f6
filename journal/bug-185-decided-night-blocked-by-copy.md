# Bug 185: a night in `commit_unknown` can be neither repeated nor cancelled

State: fixed

Found by the model tester "final2" (find 5), on bfb08d1. It is a regression: release 1.2 passes the tester's scripts.

## Symptom

On S3, a takeover and a foreign file failed a night after its commit decision. The next night sorted a copy of one of its files. Each repeat then said to cancel the job, and `cancel` said to submit it again. If the copy had its records in another order, the repeat published them a second time.

## Cause

A decided commit takes no other input, because an earlier leader may still publish it. The nightly command waited only for queued and running jobs, so the next night took the decided job for one that could still leave the copy out.

## Fix

A job in `commit_unknown` counts as unfinished. The nightly command resumes it with the new `wait --resume-commit`, and lists the outputs once it has ended. While the cause remains, the command exits with status 3 and prints it, as it already did if the job failed during its wait.

The refusals of `cancel` and of a command with other options name that option. It needs none of the job's options, so it also publishes a job whose neighbour was sorted without the nightly command.

Rejected: attaching the repeat to the decided job, which publishes the copy in two outputs; and withdrawing the decision, which needs storage that accepts the coordinator's requests.

## Cost

Availability: while the cause remains, the nights up to two windows away are not sorted. Release 1.2 sorted them. Each attempt reads the job's ranges back. The wait request has a new field.

## Tests

`tests/faults/test_unknown_commits.py`. Before the fix, `test_next_night_publishes_a_decided_night_first` found records missing for the exact copy, and in two outputs for the reordered one. Both original scripts pass.
