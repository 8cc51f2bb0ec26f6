# Bug 300: a repeated command is refused if a file vanishes during its comparison

State: fixed

Found by the simulator: `simulator --seed 63100248`, built with g++.

## Symptom

The listing shows a file with a new version, and the comparison of its content then gets `not found`. The submission is refused, and its message says to repeat the command. The output is correct.

## Fix

The refusal itself is right: a listing a moment later lacks the file, and that is refused too. But the reply said `input_unreadable` and asked for a repair. Both now say `input_changed`.

## Test

`test_file_that_vanishes_after_the_listing_is_a_change_like_one_that_is_not_listed` got `input_unreadable` before. It replaces the expected failure of that seed.
