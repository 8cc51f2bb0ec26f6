# Bug 174: a merge that lacks a night's late output is silent once the input is archived

State: fixed

Found by the model tester "clients2" (find 2). Release 1.2 has it too.

## Symptom

`--input 'sorted/2027-03-??'` left out `2027-03-01-late-1`. With the night's input archived, neither the merge nor a reader of the month warned.

## Cause

A merge inherited only what manifests record. Only readers looked for late outputs.

## Fix

A merge looks for the late outputs of each output in its input. It names those that it lacks, and adds their sources to `late_files`, with their versions. The usual rule ends the warning where another output holds them.

Rejected: listing the late output's URL. The warning would stay once that output is moved, or merged twice. A refusal was rejected too, since a month and its late outputs may be merged separately.

The model tester "warnings2" (find 4) showed that a merge stayed silent where a reader warns: for a linked night, a damaged or broken late output, and a second late output in a parent that may not be listed. A merge now uses the readers' search, beside every path of the output ([bug 173](bug-173-late-outputs-of-linked-night.md)). Without a listing, it tries the numbers in order. A late output with an unreadable manifest is itself in `late_files`.

Find 8 was a regression: a merge that read a late output's source from an archive listed it as late. The merge's plain files are now compared with those sources by content.

The model tester "clients3" (find 10, on 6491d93) showed that readers and merges ignored a late output whose `stat` failed, or that was a link to an absent disk. Such a name now counts as a late output. `test_late_output_that_is_a_link_to_an_absent_disk_is_reported` failed before. Not changed: an error of `readlink` on a linked night hides the late outputs beside its further paths.

## Cost

Each listing of a merge's input lists the parent of each first output once more, and reads the input lists of the late outputs that it lacks. If it lacks one, it lists the parent a second time, and compares its plain files as a late check does.

## Tests

`test_merge_without_a_late_output_of_an_archived_night_reports_its_files` in `tests/integration/test_reused_names.py` had an empty list before. The tester's script passes.

These failed before the repairs: `test_merge_of_a_linked_night_reports_its_late_output` (in two of four forms), `test_merge_reports_a_second_late_output_despite_a_fault`, `test_merge_without_a_listing_reports_each_further_late_output` and `test_merge_holds_a_late_file_that_it_reads_from_an_archive`. The three scripts of "warnings2" pass.
