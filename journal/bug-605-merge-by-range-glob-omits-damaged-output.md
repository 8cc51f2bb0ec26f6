# Bug 605: merge by range glob omits damaged output

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "input".

## Symptom

A merge of `sorted/*/part-*` lacked an output that had lost its only range file, with status 0.

## Cause

An output was recognized only through a matching range file.

## Fix

Where a pattern could match range files and matches none, the walk reads the directory's manifest, and refuses the input if it lists a range that the pattern would match.

## Cost

One attempt to read a manifest for each such directory. On S3, only if nothing in it matches.

## Tests

The script, and `test_glob_of_ranges_refuses_an_output_that_has_lost_them_all` in `tests/integration/test_input_incomplete_outputs.py`.
