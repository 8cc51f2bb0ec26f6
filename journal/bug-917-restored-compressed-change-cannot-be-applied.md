# Bug 917: restored compressed change cannot be applied

State: open

Class: broken promise

Cause: Pending files

Known issue: If an acknowledged change is compressed and then restored under its new name, its printed `replace` step does nothing until the former name is restored too.

Found by a model tester of the fixes. Release 2.0 applies the change, so it is a regression of the fix of bug 935.

## Cause

The entry of the former URL stays acknowledged, and `SourceLookup::find_recorded_entries` (`src/dataset/source_lookup.cc`) prefers it. `dataset restore` (`src/dataset/maintenance.cc`) ends only the acknowledgement of the URL that it names, and the report looks only at that entry.

The stale entry also outlasts a later correction. If the acknowledged content then returns, it is skipped with status 0, whereas it is applied if the file was never compressed.

## Tests

- `tests/reproductions/late-fixes/bug_917_restored_compressed_change_cannot_be_applied.py`
