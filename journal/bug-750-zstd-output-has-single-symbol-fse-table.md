# Bug 750: zstd output has single symbol FSE table

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "specs".

## Symptom

For about 2% of record layouts, `--compression zstd` writes frames that RFC 8878 forbids and Go's
decoder refuses, which 1.3 did not.

## Cause

A table of sequence codes always had `FSE_Compressed_Mode`, also if one symbol had all states.

## Fix

A table with one symbol gives one state to a second. The script parses the tables; no Go decoder was
run.

## Cost

At most 0.05 bits for each sequence of such a block, by calculation.

## Tests

- `tests/reproductions/specs/bug_750_zstd_output_has_single_symbol_fse_table.py`
