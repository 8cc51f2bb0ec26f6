# Bug 12: a corrected file passes as late if its old content still exists

State: fixed

Found by the model tester "input" (finds 2 and 19), on 2b3457f.

## Symptom

After `sed -i.bak` on a sorted file, or a correction of a file with a skipped duplicate, the late check sorted the new version too. Both versions were published with exit status 0.

## Cause

Other content under a source's URL was refused only if the source's content was gone. That exception served log rotation.

## Fix

The exception is deleted. A rotation and a correction with a backup leave the same files, even the same inodes, so only the user can tell them apart. Refusing only backup suffixes and skipped duplicates was rejected, since `a.v1.dat` would still hide a correction.

## Cost

A late check refuses a rotated log's reused name. A new name or `--duplicate-files keep` sorts it. As before, `.gz` and `.zst` are no part of the name.

## Tests

`test_backup_does_not_hide_a_corrected_file` and `test_skipped_duplicate_does_not_hide_a_corrected_file` in `test_sorted_proof.py` failed on 1.2 with exit status 0. The first, and `test_rotated_log_is_sorted_on_request`, also take the two ways on. `test_withdrawn_source_is_reported` no longer reuses a name. Both scripts pass.
