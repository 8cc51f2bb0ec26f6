# Bug 68: the late output of a restricted night is readable by every user

State: fixed

Found by the model tester "operator" (find 16), on 2b3457f.

## Symptom

A night's output directory was prepared with mode 0750. Its `-late-1` had mode 0755.

## Cause

Publishing copied access rules only from an empty directory of the output's own name, and the nightly script chooses that name itself.

## Fix

Without its own directory, `OUTPUT-late-N` gets the group, mode, ACLs and label of `OUTPUT`. That also covers late jobs that are submitted by hand. Creating the directory in the script was rejected: while it is empty, a read of the night's glob is refused.

The model tester "proof" found that the first version refused every late job below a setgid parent whose group the user lacks, and failed it on a mount that maps owners. It had treated the first output like a prepared directory. The rules are now compared with those that the new directory has anyway, and only a difference is applied.

The model tester "patterns" (find 6) found that a late job still failed there once the first output had another mode. If only the mode differs, it is now applied after the files are created, so they inherit the group.

The model tester "operator3" (find 11, on 6491d93) showed that it also failed there if root had restored the first output. A rule for root alone missed other owners, as the model tester "paths3" (find 5) showed. Where the user can only inherit the group, the first output's owner now gets no rule of its own. Each case of `test_late_output_inherits_the_group_of_a_restored_first_output` failed before its change.

## Cost

Five system calls for each commit of a late output. A late job fails if the coordinator's user cannot give it the first output's group, and that group affects access.

## Tests

`test_late_output_has_the_access_of_the_first_one` in `tests/integration/test_output_access.py`. Before the fix, its cases with a mode and an ACL failed, and the unrestricted one passed. The original script passes. `test_late_output_inherits_a_group_of_which_the_user_is_no_member` failed on the first version.

`test_late_output_below_a_setgid_parent_gets_a_restricted_mode` failed on the second version.
