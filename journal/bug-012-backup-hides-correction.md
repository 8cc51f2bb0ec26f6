# Bug 12: a corrected file passes as late if its old content still exists

State: fixed

Found by the model tester "input" (finds 2 and 19), on 2b3457f. The model tester "nights" (find 5) showed on 2100ab7 that the first fix was incomplete.

## Symptom

After `sed -i.bak` on a sorted file, or a correction of a file with a skipped duplicate, the late check sorted the new version too. Both versions were published with exit status 0.

## Cause

Other content under a source's URL was refused only if the source's content was gone. That exception served log rotation.

## Fix

The exception is deleted. A rotation and a correction with a backup leave the same files, even the same inodes, so only the user can tell them apart. Refusing only backup suffixes and skipped duplicates was rejected, since `a.v1.dat` would still hide a correction.

The first fix compared names only with sources. But input order decides which of two equal files is the source, so the correction may replace the skipped one. The URL of every skipped copy now counts too, also through a merge. Only a copy whose holder was sorted again without it is exempt (bug 14). Such a file is read completely before it is refused: the first attempt refused an unchanged copy with reordered records.

## Cost

A late check refuses a rotated log's reused name, and a depot's real file that replaces a copy sent by mistake. A new name or `--duplicate-files keep` sorts it. The model tester "proof" (find 5) reported the second as a regression. It stays, because such a file cannot be told from a correction that changed the head. As before, `.gz` and `.zst` are no part of the name.

## Tests

`test_backup_does_not_hide_a_corrected_file` and `test_skipped_duplicate_does_not_hide_a_corrected_file` in `test_sorted_proof.py` failed on 1.2 with exit status 0. The first, and `test_rotated_log_is_sorted_on_request`, also take the two ways on. `test_withdrawn_source_is_reported` no longer reuses a name. The case `duplicate`, and `test_other_content_under_the_name_of_a_copy_is_refused_until_it_is_renamed`, failed after the first fix. All three scripts pass.
