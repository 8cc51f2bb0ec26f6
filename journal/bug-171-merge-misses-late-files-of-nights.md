# Bug 171: a month's merge lists late files only for nights without exclusions

State: fixed

Found by the model tester "proof" (find 12), on 7398888. Release 1.2 has it too.

## Symptom

An unsorted late file of the first night was in the month's `late_files`. One of any other night was in no list, and gave no warning.

## Cause

Every output with `--exclude-sorted` was taken for an output of late files, and recorded no origin.

## Fix

The fix of [bug 18](bug-018-merge-drops-warnings.md), which came after the tested commit, covers it: the first output of a night has its origin, also with exclusions.

The model tester "merges" (find 5) showed that the merge was silent if the night's input held no unchanged source. An origin with a date no longer needs one (`test_merge_finds_late_files_in_a_dated_directory_without_a_source`).

In an undated origin without a source, a file may be late or the next night's; both leave the same directory. The merge now names it in `input_warning`, and not in `late_files`, since sorting it could repeat records. It is silent only if several of its nights were sorted from that URL (`is_reused`), where the next night takes every file.

An output with exclusions also has an origin without a date, if its input selects no source of an excluded output.

The model tester "final" found two more faults:

- Find 3: skipped copies were known only by URL, so one that was compressed or renamed was reported as late. They are now compared by content, like sources.
- Find 6, also in 1.2: a date that an origin shared with the merge's first pinned file was ignored. Only a directory above all pinned files is ignored now.

The model tester "clients2" (find 6) showed the other side of find 3, a regression: new records under the name of a skipped copy were not reported. The comparison by content covers it.

The model tester "operator2" (find 16) showed that a merge reported a late file which its night had since excluded. An origin now also has the lasting patterns of its night's last output (`test_merge_applies_the_patterns_of_the_last_output_of_a_night`).

The model tester "warnings2" (find 7) showed a regression: a rolling merge, of the previous total and one night, warned of the next night's files, since only direct inputs counted for `is_reused`. An origin of two outputs is now reused also if they are merges, unless one is a late output or a merge of those (`test_rolling_merge_knows_that_its_nights_reuse_a_directory`, which had the warning before). Its script passes.

## Cost

That of bug 18. The commit of a merge reads the skipped copies of a night's own files that are still in its input. Two false warnings are the price of losing none: a merge of one night warns of the next night's files in a reused directory, and a copy that 1.2 skipped is late if its holder is outside the merge, because 1.2 recorded only its URL.

## Tests

`test_merge_finds_late_files_of_a_night_that_excluded_other_nights` failed on 1.2 with an empty list. The tester's script passes.

In `tests/integration/test_reused_names.py`, these failed before the last change: `test_merge_warns_of_a_file_in_an_undated_directory_without_a_source`, `test_merge_finds_a_late_file_of_a_first_night_whose_output_is_beside_its_input`, `test_merge_does_not_report_a_skipped_copy_as_late_after_its_compression` and `test_merge_reports_new_records_under_the_name_of_a_skipped_copy`. The scripts of "clients2" and "operator2" pass.
