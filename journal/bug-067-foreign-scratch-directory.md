# Bug 67: a worker adopts another user's directory

State: fixed

Found by the model tester "storage" (find 8), on 2b3457f.

## Symptom

The other user read every run. A link named `coordinator.address.tmp` redirected the coordinator's write.

## Cause

`ScratchSpace::lock_subdirectory` (`src/worker/scratch_space.cc`) and `run_cluster` (`src/cli/cluster_command.cc`) accept an existing directory without checking its owner and mode. `write_address_file` (`src/coordinator/coordinator.cc`) follows links.

## Fix

One rule, `check_path_owners`: no component of a path, or of its target, may be another user's entry in a sticky directory. It applies to a worker's subdirectories, `cluster --directory`, a POSIX `--state` and the directories of `sort`, whose own check it replaces. Root, the owner of the sticky directory and mounted volumes are trusted. Runs have mode 0600, so they stay private in a directory that is not. The address file's temporary name is random.

Rejected: requiring that the service user owns each directory. Mounts that map owners, and container volumes, would be refused. In a directory that others can write and that is not sticky, they can replace any entry, so no check of owners helps there.

The model tester "limits2" showed that a coordinator refused its own state in a sticky directory of a mount that maps owners. Before a refusal, the check now creates a file there, and accepts that file's owner. Its test failed before.

## Cost

A few `stat` calls at start-up. `sudo rangesort sort` below the calling user's directory in `/tmp` is now refused.

## Tests

`tests/integration/test_local_users.py`: five refusals, the mode of runs and the prepared link fail on 2b3457f. Two more tests cover an own directory in a shared one, and volumes. The original script passes.
