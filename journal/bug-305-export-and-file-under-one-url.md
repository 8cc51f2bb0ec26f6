# Bug 305: one URL with an export of a moved dataset and its source is sorted twice

State: fixed

Found by a model tester, in the fix of [bug 408](bug-408-export-of-a-moved-dataset.md).

## Symptom

A directory holds an export and a copy of one of its source files. Once the dataset is moved, `sort --input DIRECTORY` exits with status 0 and a notice, and has that file's records twice. With two URLs it is refused.

## Cause

The refusal counts outputs and input URLs, but not plain files.

## Fix

It now looks for a plain file among those that the job reads.

## Test

`test_export_of_a_moved_dataset_is_refused_beside_other_input`
