# Bug 184: a file of an undated input is sorted again every fourth night

State: partly fixed

Known issue: A file that stays in a further `--input` without the date can be published twice if a night older than the last two is repeated, after three nights without an output, if the day's directory is a link to a path without the date, if a night with `--exclude-sorted` starts while the preceding one runs, or once after the upgrade if 1.2 sorted it. A merge or read of both outputs is refused. Give each input a dated directory.

Found by the model tester "final2" (find 1), on bfb08d1. Release 1.2 has it too.

## Symptom

Nights 2 to 4 skipped the file. Nights 5 and 9 published it again.

## Cause

A night excludes only the outputs of its window. A file that is skipped under its source's own URL is not in `skipped_copies`, and `add_holders` (`src/input/excluded_outputs.cc`) follows `shares_input` only for a night's own late jobs.

## Fix

A night records each file that it skips for another night's output in `skipped_copies`, also under the source's own URL. The rules of [bug 13](bug-013-copy-of-deleted-output.md) then apply: the next night excludes the holder too and records it again, and refuses the file if the holder is gone. The chain ends when the file is removed. A holder that is not named reports no `removed_sources`, since a partly emptied directory would otherwise give status 4 for ever.

Rejected:

- Following `shares_input` for other nights. That chain has no end, and breaks silently when a daily output is deleted.
- Recording such files for every job. With a cumulative input, each output would list all earlier files, and each job would read all those lists. The rule therefore needs a date in the output URL and in an input URL.
- Refusing an input without the date. The script cannot tell it from one with the date in another form, such as `20270301`.

The model tester "nightly3" found, on 2b23c79:

- Find 1: the refusal advises `--exclude-sorted` with the merged output, which limited the window to one night, so the neighbours' undated files were sorted again. With an input without the date, the neighbours' outputs are now excluded nevertheless.
- Find 2, a regression: a damaged holder of any age refused the night, even after its file was removed. It now counts as missing, which refuses only its recorded files. Under `keep`, which would sort those, the job is still refused.
- Find 6, a regression: a repeat published an empty output, with a permanent warning, to record a later night's undated file. Such a file no longer needs an output.
- Find 7, a regression: a merge held the entries of all nights at once. It now drops repeated ones after each list. The tester's peak fell from 247 to 69 MiB.

## What remains

The script sees typed URLs and the coordinator resolved ones, so a link can hide the date (find 4). Nights of 1.2 have no records, so a file whose holder has left the window at the upgrade is sorted once more (find 5); the changelog has the step. Neither has an expected failure of its own.

Records lead only from a night to earlier ones within its window. A repeat of an old night does not see the later holders, and the next night does not see that repeat's late output. Leaving undated inputs out of a repeat was rejected, because it would lose the late files of an input with the date in another form.

The model tester "splits3" (find 1) showed that a night with `--exclude-sorted` still ignored its neighbours if the file came from an input list. Any list now counts as undated; both cases of `test_night_with_an_exclusion_skips_the_sorted_files_of_its_input_list` failed before. Such a night does not wait for a neighbour that is still running, which stays open, without a test.

## Cost

One entry of the input list for each file that stays, in every night. A night also reads the input list of each output that holds such a file. A merge keeps one of equal entries. A repeat that newly leaves a file to an output other than a night's publishes an empty late output. With `--exclude-sorted` and an undated input, the script looks for six more outputs.

## Tests

In `tests/integration/test_nightly_holders.py`, `test_file_of_an_undated_input_is_sorted_once` and `test_night_that_is_sorted_again_keeps_its_file_of_an_undated_input` had the file in two outputs before, and `test_file_of_an_undated_input_is_refused_once_its_night_is_deleted` got status 0. The original script passes. For finds 1, 2 and 6 of "nightly3", `test_night_that_excludes_a_merged_output_skips_the_files_of_its_neighbours`, `test_damaged_holder_outside_the_window_refuses_only_its_files` and `test_repeat_publishes_no_output_for_an_undated_file_of_the_next_night` failed before. Their scripts pass, as does that of find 7, whose memory has no test. `test_repeat_of_an_old_night_does_not_sort_a_file_of_an_undated_input_again` in `tests/known_bugs/test_known_nightly.py` is the expected failure.
