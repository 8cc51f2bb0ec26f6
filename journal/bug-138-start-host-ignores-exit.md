# Bug 138: start_host.sh exits 0 although a service exits at once

State: fixed

Found by the model tester "operations" (find 17), on 2b3457f.

## Symptom

With `--memory 8MiB`, the script printed nothing, and no worker ran.

## Cause

It checked only that the store answered.

## Fix

It waits until each service that it started logs that it is ready, and fails with the end of the log if one has exited. Workers are ready only once there is a leader, whose host may start later, so a service that still runs after 30 s counts as started.

## Cost

The script returns once the workers have joined, or up to 30 s later.

## Tests

`test_workers_that_exit_at_once_fail_the_script` in `tests/integration/test_start_host.py` got exit status 0 before the fix. The original script passes.
