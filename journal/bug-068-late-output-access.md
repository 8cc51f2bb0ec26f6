# Bug 68: the late output of a restricted night is readable by every user

State: fixed

Found by the model tester "operator" (find 16), on 2b3457f.

## Symptom

A night's output directory was prepared with mode 0750. Its `-late-1` had mode 0755.

## Cause

Publishing copied access rules only from an empty directory of the output's own name, and the nightly script chooses that name itself.

## Fix

Without its own directory, `OUTPUT-late-N` gets the group, mode, ACLs and label of `OUTPUT`. That also covers late jobs that are submitted by hand. Creating the directory in the script was rejected: while it is empty, a read of the night's glob is refused.

## Cost

Five system calls for each submission and commit of a late output. A late job is refused if the coordinator's user cannot give it the first output's group, and that group affects access.

## Tests

`test_late_output_has_the_access_of_the_first_one` in `tests/integration/test_output_access.py`. Before the fix, its cases with a mode and an ACL failed, and the unrestricted one passed. The original script passes.
