# Bug 711: more scratch fails a text sort

State: fixed

Found in release 2.0 by the model tester "datapath".

## Symptom

A sort of short text records succeeded with scratch of 1.9 times its input, and ended in `scratch_exhausted` with 2.1 to 2.5 times. It sometimes succeeded there too, if the worker's disk was nearly full early enough to turn compression on.

## Cause

The coordinator let maps skip compression once scratch had twice the input's bytes. Runs of text hold rows, with a header and a key each, and rows of 8-byte records take three times their text.

## Fix

Only the map knows the size of its rows. The coordinator now sends the input's bytes divided by the scratch (`MapTask.scratch_load`). `RowRunSorter` multiplies that by its rows' bytes for each byte of text, and `write_sorted_file` may skip compression only if the result is at most a half.

## Cost

Protocol: `scratch_load` replaces `needs_compression`. A text job on one machine compresses its runs until scratch has twice its rows.

## Tests

`tests/reproductions/datapath/bug_711_more_scratch_fails_a_text_sort.py`
