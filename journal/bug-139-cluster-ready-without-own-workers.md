# Bug 139: cluster --coordinator counts other hosts' workers as its own

State: open

Known issue: `cluster --coordinator` prints `cluster ready` once the coordinator has enough workers from any host, even if its own cannot start. Check with `rangesort workers` that this host's workers are `alive`.

Found by the model tester "operations" (find 18), on 2b3457f.

## Symptom

The message appeared at once, although this host's `--scratch` was a regular file.

## Cause

`serve_until_stopped` (`src/cli/cluster_command.cc`) calls `CoordinatorClient::wait_for_workers`, which counts all workers.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_operations.py`: `test_cluster_is_not_ready_if_only_the_workers_of_other_hosts_have_joined`. It covers the whole find.
