# Bug 105: the remaining ranges of a damaged output are refused as duplicates

State: fixed

Found by the model tester "input" (find 14), on 2b3457f.

## Symptom

`part-00000.dat` was said to share its first records with the output's own source.

## Cause

The ranges of a partly named output have no `sorted_output_url`, so `inherit_sources` (`src/input/input_listing.cc`) has them compared with that output's sources.

## Fix

`refuse_held_files` ignores a match between a range file and a source of its own output.

## Cost

None.

## Tests

`test_remaining_ranges_of_a_damaged_output_are_no_duplicates_of_their_source` in `tests/integration/test_input_acceptance.py` was refused before. It also checks that the source itself is still refused beside the ranges. The original script passes.
