# Bug 139: cluster --coordinator counts other hosts' workers as its own

State: fixed

Found by the model tester "operations" (find 18), on 2b3457f.

## Symptom

The message appeared at once, although this host's `--scratch` was a regular file.

## Cause

`serve_until_stopped` (`src/cli/cluster_command.cc`) calls `CoordinatorClient::wait_for_workers`, which counts all workers.

## Fix

`cluster` counts only the workers that have its host name and are its children. The workers' status carries the host name, which JSON omits. This also closes the rest of bug 138, which the model tester "operator2" found (find 10): `start_host.sh` exited 0 on a host whose workers could not start.

## Cost

None.

## Tests

`test_workers_of_other_hosts_do_not_make_a_cluster_ready` in `tests/integration/test_cli_launcher.py`; the case with a failing worker fails on 2b3457f.
