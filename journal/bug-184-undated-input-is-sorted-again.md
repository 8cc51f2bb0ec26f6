# Bug 184: a file of an undated input is sorted again every fourth night

State: open

Known issue: If each nightly command has a further `--input` without the date, a file that stays there is published again, with status 0, once the night that sorted it has left the window (every fourth night by default) or was deleted. Give each input a dated directory.

Found by the model tester "final2" (find 1), on bfb08d1. Release 1.2 has it too.

## Symptom

Nights 2 to 4 skipped the file. Nights 5 and 9 published it again.

## Cause

A night excludes only the outputs of its window. A file that is skipped under its source's own URL is not in `skipped_copies`, and `add_holders` (`src/input/excluded_outputs.cc`) follows `shares_input` only for a night's own late jobs.

## Fix

None was attempted; the manual states the limit. Following `shares_input` for other nights too was rejected by reading. The chain of excluded outputs would have no end, and would still break when a daily output is merged and deleted. A list of 1.2 also marks every excluded output as sharing its input.

## Tests

`test_file_of_an_undated_input_is_sorted_once` in `tests/known_bugs/test_known_nightly.py` is the expected failure, with a window of one night.
