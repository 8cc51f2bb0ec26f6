# Bug 204: `generate` refuses its own partial output

State: open

Known issue: After an interruption or exit status 3, a repeated `generate` refuses its own partial output. Delete the directory first.

Found by the model tester "clients3" (a lead), on 6491d93.

## Symptom

After an interruption or exit status 3, whose advice is to repeat the command, the repeat exited with 2 and `is not empty`.

## Cause

The directory had to be empty. Accepting the planned names would mix two datasets, since another seed gives the same names and sizes.

## Fix

A hidden marker, named after a hash of the tasks, let a repeated command write only the missing files, and delete the temporary ones. The model tester "readers5" (find 1) then showed that `rm DIRECTORY/*` leaves the marker, after which the command adopted other files of the same names and sizes, and deleted foreign temporary files. That is worse than the refusal, so the fix was undone.

## Cost

None.

## Tests

`test_repeated_command_completes_an_interrupted_dataset` is an expected failure.
