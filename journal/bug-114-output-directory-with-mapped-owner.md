# Bug 114: an empty output directory fails the commit on a mount that maps owners

State: open

Known issue: On a mount that maps owners, such as sshfs without `idmap=user`, an output directory that was created beforehand fails the commit with `chown failed`. Remove the empty directory, and repeat the command.

Found by the model tester "storage" (find 16), on 2b3457f.

## Symptom

The job failed after all its work, and so did each repeat.

## Cause

`make_replacement_rules` (`src/storage/posix_access.cc`) asks for the process's user as the owner, although new files get another one there. The check before the job does not try those rules.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_coordinator.py`: `test_empty_output_directory_is_accepted_on_a_mount_that_maps_owners`. It needs root, and uses bindfs instead of sshfs.
