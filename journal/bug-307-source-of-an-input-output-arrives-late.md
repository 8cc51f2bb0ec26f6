# Bug 307: a dataset sorts a file that an output in its input already held

State: fixed

Found by a model tester.

## Symptom

A partition's input is a sorted output of eight files, and is synced. One of those files then arrives beside it. The next sync exits with status 0, and the dataset has that file's records twice. `sort` of the same input, and a first sync of both, fail with `input_duplicate`.

## Cause

The dataset records the output's range files as its sources, and not the sources that they inherit.

## Fix

A dataset refuses a sorted output in its input, unless the command has `--duplicate-files keep`. The test is `test_output_in_the_input_is_sorted_only_on_request_and_once`.
