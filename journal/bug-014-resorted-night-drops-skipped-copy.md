# Bug 14: sorting a night again drops a file that the next night had skipped

State: fixed

Found by the model tester "operator" (find 4), on 2b3457f.

## Symptom

A file was sorted in the wrong night, and moved to the next one, which skipped it. After the first night was sorted again, the file was in no output, and every command exited 0.

## Cause

Exclusions reach three nights in both directions, but the check for late files covered only the preceding ones.

## Fix

The check also covers the following nights that have an output, so the command that sorts a night again sorts the file into the later night's late output. A night of only copies now has an empty output (bug 86), so that it is checked too. [Bug 13](bug-013-copy-of-deleted-output.md) decides whether the holder's night was sorted again, and has the cases that stay refused.

## Cost

None for the timer's command, whose following nights have no output. A repeat for an older night lists up to three more inputs, and exits 4 if one of those nights is incomplete.

## Tests

In `tests/integration/test_nightly_window.py`: `test_file_that_a_later_night_skipped_is_sorted_once_its_holder_is_sorted_again`. Before the fix, the outputs lacked the file. The original script passes.
