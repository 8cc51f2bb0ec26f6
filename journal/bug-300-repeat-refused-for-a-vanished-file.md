# Bug 300: a repeated command is refused if a file vanishes during its comparison

State: open

Known issue: A command that repeats a finished job is refused if an input file is absent at the moment of its comparison, as during a new upload; repeat it.

Found by the simulator: `simulator --seed 63100248`, built with g++.

## Symptom

The listing shows a file with a new version, and the comparison of its content then gets `not found`. The submission is refused, and its message says to repeat the command. The output is correct. No fix was tried.

## Test

`test_repeat_is_accepted_although_a_file_vanishes_during_its_comparison` is an expected failure.
