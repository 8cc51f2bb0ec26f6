# Bug 184: a file of an undated input is sorted again every fourth night

State: partly fixed

Known issue: A file that stays in a further `--input` without the date can be published twice if a night older than the last two is repeated, or after three nights without an output. A merge or read of both outputs is refused. Give each input a dated directory.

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

## What remains

Records lead only from a night to earlier ones within its window. A repeat of an old night does not see the later holders, and the next night does not see that repeat's late output. Leaving undated inputs out of a repeat was rejected, because it would lose the late files of an input with the date in another form.

## Cost

One entry of the input list for each file that stays, in every night. A night also reads the input list of each output that holds such a file. A merge keeps one of equal entries. A repeat that finds a newly skipped file publishes an empty late output.

## Tests

In `tests/integration/test_nightly_holders.py`, `test_file_of_an_undated_input_is_sorted_once` and `test_night_that_is_sorted_again_keeps_its_file_of_an_undated_input` had the file in two outputs before, and `test_file_of_an_undated_input_is_refused_once_its_night_is_deleted` got status 0. The original script passes. `test_repeat_of_an_old_night_does_not_sort_a_file_of_an_undated_input_again` in `tests/known_bugs/test_known_nightly.py` is the expected failure.
