# Bug 205: `submit --detach` reports success for a commit of other input

State: fixed

Found by the model tester "clients3" (a lead), on 6491d93.

## Symptom

A job had failed with `commit_unknown`, and an input file was then deleted. `submit --detach` and `wait` both exited with 0, although the output held that file. Without `--detach`, the command exits with 1.

## Cause

Such a job can only publish its earlier decision ([bug 6](bug-006-stale-manifest-counts-as-success.md)). The client compares that with its submission after the success, for which a detached client did not wait.

## Fix

In this case only, the client says so, waits, and compares. Exit status 3 was rejected: an immediate repeat would attach to the running job, and exit with 0.

## Cost

That command returns only after the publication.

## Tests

`test_detached_command_succeeds_only_if_the_decided_commit_has_its_input` got exit status 0 for a deleted file before the fix. It also covers unchanged input and a late file.
