# Bug 48: one glob orders equal keys differently in a merge and in a read

State: fixed

Found by the model tester "input" (find 17), on 2b3457f.

## Symptom

Among equal keys, a month's merge had a late output's records before its night's. A read of the same glob had them after.

## Cause

A job orders files by path, in which `day-late-1/` precedes `day/`. A read orders the outputs' own paths.

## Fix

Within one `--input`, a job orders the ranges of an earlier output by that output's path. Other files keep their order.

Rejected: changing the readers, which would put late records first and differ from a shell's glob.

## Cost

A new merge of a night and its late outputs orders equal keys otherwise than 1.2 did. Repeating a published merge is unaffected, because inputs are compared by URL.

## Tests

`test_merge_and_read_of_one_glob_order_equal_keys_alike` in `tests/integration/test_read_globs.py`; on 1.2 the bytes differed. The original script passes.
