# Bug 973: job denied the log misses adoption marker

State: fixed

Class: wrong answer

Found by a developer who read the code of related fixes.

## Symptom

On S3, a job that is denied a dataset's log merges an adopted output without its late outputs, and without the warning that a reader gets.

## Cause

`resolve_job_input` called `check_outside_dataset` only for a manifest that names a dataset, which an adopted one does not.

## Fix

After a denied request for a log, the job checks the markers of every output that no log has selected, as a reader does.

## Cost

Up to two more requests for each such output, only after a denial. Without a denial, a job takes a copy of an adopted output for a standalone one.

## Tests

`test_policy_for_one_prefix_warns_of_an_adopted_output` in `tests/datasets/test_dataset_read.py`.
