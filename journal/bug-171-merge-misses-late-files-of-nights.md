# Bug 171: a month's merge lists late files only for nights without exclusions

State: partly fixed

Known issue: If a night's input URL has no date (YYYY-MM-DD) and holds no unchanged sorted file any more, a merge does not report its late files, because another night may have reused the directory. Give each night a dated input directory, or repeat the nightly command before the merge. The same holds for a merge's first night if its output shares the dated directory (`DATE/scans` beside `DATE/sorted`). A merge can also report a night's skipped copy as late if the copy was since compressed or renamed and its holder is outside the merge; merge before you change the input, or ignore the warning if the late job has nothing to sort.

Found by the model tester "proof" (find 12), on 7398888. Release 1.2 has it too.

## Symptom

An unsorted late file of the first night was in the month's `late_files`. One of any other night was in no list, and gave no warning.

## Cause

Every output with `--exclude-sorted` was taken for an output of late files, and recorded no origin.

## Fix

The fix of [bug 18](bug-018-merge-drops-warnings.md), which came after the tested commit, covers it: the first output of a night has its origin, also with exclusions.

The model tester "merges" (find 5) showed that the merge was silent if the night's input held no unchanged source. An origin with a date no longer needs one (`test_merge_finds_late_files_in_a_dated_directory_without_a_source`). An undated one still does, and has an expected failure in `tests/known_bugs/test_known_missing_files.py`.

The model tester "final" found two faults that are open, with expected failures in `tests/known_bugs/test_known_earlier_outputs.py`:

- Find 3, which the rule for dates caused: skipped copies are known only by URL, so one that was compressed or renamed is reported as late if its holder is outside the merge. The warning is permanent. The tester also saw such warnings once for a reused inbox below a dated directory, and for a tar file in an archived night's directory.
- Find 6, also in 1.2: a date that an origin shares with the merge's first pinned file is ignored. With `DATE/scans` beside `DATE/sorted`, the first night counts as undated, and its late file is missed once its sources are archived.

## Cost

That of bug 18.

## Tests

`test_merge_finds_late_files_of_a_night_that_excluded_other_nights` failed on 1.2 with an empty list. The tester's script passes.
