# Bug 832: JSON batch fails on oldest pyarrow

State: open

Class: broken promise

Cause: Arrow readers in Python

Known issue: With pyarrow 14, `read_batches` and `open_table` fail for JSON records of under 84 bytes; later releases work.

Found in release 2.0 by the model tester "clients".

## Cause

`python/rangesort/text_arrow.py` parses 8 MiB as one block. Requiring `pyarrow>=15` suffices.
