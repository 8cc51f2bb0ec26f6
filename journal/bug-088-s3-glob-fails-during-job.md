# Bug 88: on S3, a glob cannot read finished nights while a matching job is unfinished

State: fixed

Found by the model testers "clients" (find 9) and "history" (find H6), on 2b3457f.

## Symptom

`read 's3://freight/sorted/2027-03-01*'` exited 2 with `no_manifest` while a late job wrote its ranges, or while a failed job's ranges were retained.

## Cause

The glob returned every matching prefix. An unfinished output looked like one that has lost its manifest.

## Fix

A prefix without a manifest is unfinished if it has the marker of [bug 17](bug-017-glob-omits-unfinished-night.md), or staged keys but no input list, which precedes every manifest. A read leaves it out with a warning. Any other prefix still fails.

A first version required a staged key, and one lookup of the original script still failed. A prefix that is listed but has no key, as on MinIO during its first PUT, is no match. It counted as unfinished at first, but the model tester "clients2" (find 13) showed that a deleted output in a versioned bucket then warned for good (`test_glob_does_not_match_a_deleted_output`).

The model tester "identity" found two regressions of that version:

- Find 1: a glob in `--exclude-sorted` left the unfinished output out silently, so a file was sorted twice. Such a glob is now refused, on POSIX too, where 1.2 was silent. The job's own output does not count, and the repeat of a published job is not refused.
- Find 7: the marker of a job whose state was lost made a lost manifest a warning. An input list without a marker beside it now always means a lost manifest.

## Cost

See bug 17.

## Tests

In `tests/integration/test_read_globs.py`: `test_glob_reports_running_and_queued_nights_until_they_are_cancelled[s3]` (on 1.2, exit 2) and `test_output_that_lost_its_manifest_is_not_taken_for_unfinished`. Both original scripts pass. `test_exclusion_glob_is_refused_while_it_matches_another_unfinished_output` covers find 1, and the tester's scripts pass.
