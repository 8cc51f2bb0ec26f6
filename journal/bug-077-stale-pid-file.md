# Bug 77: after a reboot, start_host.sh can exit 0 without workers

State: fixed

Found by the model tester "operator" (find 17), on 2b3457f.

## Symptom

The id in the old `workers.pid` belonged to the new coordinator or one of its threads, so no workers were started. An earlier restart after a power loss had timed out (K24).

## Cause

`start-stop-daemon` matched only the id and the program's name, which the coordinator and the workers share.

## Fix

The script deletes a service's id file unless that process has the service's first argument. A killed process that nobody has reaped has no arguments, which was the presumed cause of K24; that timeout was not reproduced. A lock for each service was rejected, because services that the earlier script started would hold none.

## Cost

None.

## Tests

`test_workers_start_although_the_coordinator_has_their_former_id` in `tests/integration/test_start_host.py`. Before the fix, `workers.pid` still named the coordinator. The test also checks that a repeat starts nothing. The original script passes.
