# Bug 180: a glob silently omits an unfinished output with a long name

State: fixed

Found by the model tester "clients2" (find 14), on e733443. Release 1.2 never warns.

## Symptom

`read` gave no warning, and a merge succeeded without the output.

## Cause

The staging directory of a POSIX output whose name exceeds 128 bytes was named `.output.rangesort-JOB_ID`, which no pattern for that name matches.

## Fix

Names of up to 227 bytes fit into a staging name of 255, and longer ones are refused. A truncated name was rejected, since a pattern may match only its end.

## Cost

Names of 228 to 255 bytes are refused. An unfinished job of an earlier release with a name of 129 to 227 bytes loses its ranges; the changelog has the step.

## Tests

`test_glob_warns_of_an_unfinished_output_with_a_long_name` and the test of the refusal, in `tests/faults/test_output_directories.py`, fail on 2b3457f.
