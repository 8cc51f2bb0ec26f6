# Bug 604: merge by glob omits unfinished output

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "input".

## Symptom

A merge of `regions/*/2027-03-01` or `regions/*/2027-03-01/part-*` lacked the region whose job had failed, with status 0.

## Cause

For a component without a wildcard, the walk looked for a staging directory only if it was the last one and absent.

## Fix

It looks whenever such a component may name an output, and is absent or an empty directory; likewise for an empty directory that `--input` names. If the parent cannot be listed, the input is refused. On S3, a glob through `_data` refuses a job that has no range file yet.

## Cost

One more read of the parent of each absent or empty match. Such a match in a directory that cannot be listed needs `--exclude`.

## Tests

The script, and the first three tests of `tests/integration/test_input_incomplete_outputs.py`.
