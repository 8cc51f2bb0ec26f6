# Bug 917: restored compressed change cannot be applied

State: fixed

Class: broken promise

Found by a model tester of the fixes. Release 2.0 applies the change, so it is a regression of the fix of bug 935.

## Symptom

If an acknowledged change is compressed and then restored under its new name, its printed `replace` step does nothing until the former name is restored too.

## Cause

The entry of the former URL stays acknowledged, and `SourceLookup::find_recorded_entries` (`src/dataset/source_lookup.cc`) prefers it. `dataset restore` (`src/dataset/maintenance.cc`) ends only the acknowledgement of the URL that it names, and the report looks only at that entry.

## Fix

`dataset restore` ends the acknowledgement of each entry with the named one's content and URL, apart from `.gz` or `.zst`. It removes such an entry if its file has left that URL. Only ending its acknowledgement was tried first, but the report then led with an absent file, which has no `replace` step.

Without a restore, the former URL's entry still outlasts a later correction. If the rejected content then returns, it stays acknowledged.

## Cost

None.

## Tests

- `tests/reproductions/late-fixes/bug_917_restored_compressed_change_cannot_be_applied.py`
- `test_acknowledged_change_that_is_compressed_is_restored_by_either_url` in `tests/datasets/test_dataset_corrections.py`
