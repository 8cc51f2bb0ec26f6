# Bug 105: the remaining ranges of a damaged output are refused as duplicates

State: open

Known issue: Sorting the remaining range files of a damaged output is refused as a duplicate if one of its sources was already in key order. Pass `--duplicate-files keep`.

Found by the model tester "input" (find 14), on 2b3457f.

## Symptom

`part-00000.dat` was said to share its first records with the output's own source.

## Cause

The ranges of a partly named output have no `sorted_output_url`, so `inherit_sources` (`src/input/input_listing.cc`) has them compared with that output's sources.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_input.py`: `test_remaining_ranges_of_a_damaged_output_are_no_duplicates_of_their_source`. It covers the whole find.
