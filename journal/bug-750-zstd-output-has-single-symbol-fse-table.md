# Bug 750: zstd output has single symbol FSE table

State: open

Class: broken promise

Cause: zstd encoder

Known issue: For about 2% of record layouts, `--compression zstd` writes frames that RFC 8878 forbids and Go's decoder refuses, which 1.3 did not.

Found in release 2.0 by the model tester "specs".

## Tests

- `tests/reproductions/specs/bug_750_zstd_output_has_single_symbol_fse_table.py`
