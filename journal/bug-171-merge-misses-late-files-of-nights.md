# Bug 171: a month's merge lists late files only for nights without exclusions

State: partly fixed

Known issue: If a night's input URL has no date (YYYY-MM-DD) and holds no unchanged sorted file any more, a merge does not report its late files, because another night may have reused the directory. Give each night a dated input directory, or repeat the nightly command before the merge.

Found by the model tester "proof" (find 12), on 7398888. Release 1.2 has it too.

## Symptom

An unsorted late file of the first night was in the month's `late_files`. One of any other night was in no list, and gave no warning.

## Cause

Every output with `--exclude-sorted` was taken for an output of late files, and recorded no origin.

## Fix

The fix of [bug 18](bug-018-merge-drops-warnings.md), which came after the tested commit, covers it: the first output of a night has its origin, also with exclusions.

The model tester "merges" (find 5) showed that the merge was silent if the night's input held no unchanged source. An origin with a date no longer needs one (`test_merge_finds_late_files_in_a_dated_directory_without_a_source`). An undated one still does, and has an expected failure in `tests/known_bugs/test_known_missing_files.py`.

## Cost

That of bug 18.

## Tests

`test_merge_finds_late_files_of_a_night_that_excluded_other_nights` failed on 1.2 with an empty list. The tester's script passes.
