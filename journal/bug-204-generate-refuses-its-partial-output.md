# Bug 204: `generate` refuses its own partial output

State: fixed

Found by the model tester "clients3" (a lead), on 6491d93.

## Symptom

After an interruption or exit status 3, whose advice is to repeat the command, the repeat exited with 2 and `is not empty`.

## Cause

The directory had to be empty. Accepting the planned names would mix two datasets, since another seed gives the same names and sizes.

## Fix

A hidden marker, named after a hash of the tasks, exists until the dataset is complete. A command that finds its marker writes the missing files, and deletes the temporary ones. Another command's marker alone does not make a directory nonempty.

## Cost

One write and one deletion of an empty file. Without permission to delete, the marker stays; jobs skip it.

## Tests

`test_repeated_command_completes_an_interrupted_dataset` got exit status 2 on both storages before the fix. It also checks that another seed, and a repeat after the success, are refused. `test_command_that_wrote_no_file_does_not_prevent_another_dataset` is the nearest ordinary case.
