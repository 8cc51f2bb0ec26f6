# Bug 38: a repeat erases a late bad file from the status

State: fixed

Found by the model tester "history" (H3), on 2b3457f.

## Symptom

With `--max-bad-files`, a truncated late file was in `late_files` until the command was repeated,
and then in no list.

## Cause

The repeat replaced `late_files` from its listing, from which the allowed bad files had been
removed.

## Fix

The listing's bad files are late too, unless the job has read or omitted them.

## Cost

None.

## Tests

`test_repeated_command_keeps_a_late_bad_file_in_the_status`: `late_files` was empty before the fix.
The original script passes.
