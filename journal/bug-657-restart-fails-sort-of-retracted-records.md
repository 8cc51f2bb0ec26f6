# Bug 657: restart fails sort of retracted records

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "datapath".

## Symptom

A coordinator restart or a suspension after the seal failed a sort or an export of a corrected dataset with a false `verification_failed`, and the command started again from zero.

## Cause

`input_bytes` had two meanings. The seal stored the size of the files. `RunCatalog` stored that of the runs, which lack retracted records, and did so again in each new execution. The commit then subtracted those records a second time.

## Fix

`RunCatalog` takes a split's size from what its map read, as the seal does. That also corrects the size that release 2.0 logged for an interrupted job.

## Cost

One pass over the list of files in each execution.

## Tests

- `tests/reproductions/datapath/bug_657_restart_fails_sort_of_retracted_records.py`
