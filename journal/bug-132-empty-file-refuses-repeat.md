# Bug 132: an empty file makes a night's repeat exit 2 once the next night exists

State: fixed

Found by the model tester "operations" (find 13), on 2b3457f.

## Symptom

A night with an empty file had been sorted without exclusions. Each repeat with `--exclude-sorted`
was refused, although nothing had changed.

## Cause

`--exclude-sorted` drops empty files from a listing, and the comparison took the job's empty file
for a missing one.

## Fix

When a command is compared with an existing job, the absence of a file without records is no
difference. One that has gained records still is.

## Cost

None.

## Tests

`test_empty_file_is_no_difference_under_an_added_exclusion` got exit status 2 before the fix. The
original script passes.
