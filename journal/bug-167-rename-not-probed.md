# Bug 167: output storage without rename is not refused before the work

State: open

Known issue: A POSIX output on a file system that has hard links but no rename fails with `output_unwritable` only after the maps. Try new output storage with a small job first, and choose one that supports rename.

Found by the model tester "core" (find 11), on 2b3457f.

## Symptom

`--prepare` succeeded, and the night failed after every map had run.

## Cause

`probe_hard_link` (`src/storage/posix_publishing.cc`) tries only a link.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_operations.py`: `test_output_storage_without_rename_is_refused_before_any_map`. It needs `/dev/fuse`, and does not cover `--prepare`.
