# Bug 114: an empty output directory fails the commit on a mount that maps owners

State: fixed

Found by the model tester "storage" (find 16), on 2b3457f.

## Symptom

The job failed after all its work, and so did each repeat.

## Cause

`make_replacement_rules` (`src/storage/posix_access.cc`) asks for the process's user as the owner, although new files get another one there. The check before the job does not try those rules.

## Fix

If the assembly directory does not belong to the process's user, the mount chooses owners. The output then keeps that owner, and its group if that is the one that new files get. A first version required owner and group to match, and still failed where only the owner is mapped.

## Cost

One more `stat` and a few `getxattr` calls at the commit of a prepared directory.

## Tests

`test_empty_output_directory_is_accepted_on_a_mount_that_maps_owners`, in `tests/faults/test_output_directories.py`, fails on 2b3457f. The original script passes.
