# Bug 67: a worker adopts another user's directory

State: open

Known issue: If `--scratch` or `cluster --directory` is in a place such as `/tmp`, another local user can create its subdirectories first, read the runs, and make the coordinator overwrite files. Use directories whose parents only the service user can write.

Found by the model tester "storage" (find 8), on 2b3457f.

## Symptom

The other user read every run. A link named `coordinator.address.tmp` redirected the coordinator's write.

## Cause

`ScratchSpace::lock_subdirectory` (`src/worker/scratch_space.cc`) and `run_cluster` (`src/cli/cluster_command.cc`) accept an existing directory without checking its owner and mode. `write_address_file` (`src/coordinator/coordinator.cc`) follows links.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_processes.py`: `test_worker_stores_no_run_in_the_directory_of_another_user`. It needs root. It covers `worker`, not `cluster` or the link.
