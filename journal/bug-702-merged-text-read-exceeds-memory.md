# Bug 702: merged text read exceeds memory

State: open

Class: broken promise

Cause: Memory bounds

Known issue: A merging read of many text outputs takes over twice the `--memory` that it accepts.

Found in release 2.0 by the model tester "limits".

## Tests

- `tests/reproductions/limits/bug_702_merged_text_read_exceeds_memory.py`
