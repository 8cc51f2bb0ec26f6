# Bug 1020: merge of long keys exceeds worker memory

State: fixed

Class: broken promise

Found by a model tester of the fixes. It is a regression of the fix of bug 774, and is in no release.

## Symptom

A merge of lines of 12 MB took a worker with `--memory 512MiB --threads 2` to 585 MiB, and one of CSV with keys of 3.5 MB took a worker of 1 GiB to 1,074 MiB. An earlier job had made the arena resident.

## Cause

The decoder copies an incomplete row and its key to the heap, and a reducer copies the last key of each step. Those copies were small while rows had at most 128 KiB. Nothing took them from the arena once rows could be longer.

## Fix

For rows above 128 KiB, a stream's memory has four more rows (`partition::get_row_copy_bytes`), which it leaves unused. Reduces and searches of such rows discard their pages first, so the copies replace them.

## Cost

An output with such rows needs twelve times its longest row instead of eight, and is otherwise mapped. Its tasks fault their pages in again.

## Tests

- `tests/reproductions/late-fixes/bug_1020_merge_of_long_keys_exceeds_worker_memory.py`
