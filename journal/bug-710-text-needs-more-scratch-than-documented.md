# Bug 710: text needs more scratch than documented

State: open

Class: broken promise

Cause: Scratch capacity

Known issue: Incompressible text that is mostly key needs up to twice the documented scratch if its records exceed 1 KiB, or if the key's fields change their position, as JSON members may. It then fails with `scratch_exhausted`.

Found in release 2.0 by the model tester "datapath".

## Symptom

CSV that was sorted by a descending UUID failed with 1.5 times its size as scratch. Its runs took over 1.8 times the input.

## Cause

A row has its normalized key beside its record, and LZ4 finds no match for a complemented or numeric key.

## Partial fix

The [row codec](row-codec.md) stores no key, and those runs now take 0.59 of the input. A row whose key does not follow from its fields by the block's rules, or whose record exceeds 1 KiB, still keeps its key. Removing that too needs the job's parser in every reader of a block, which was not built.

## Tests

- `tests/reproductions/datapath/bug_710_text_needs_more_scratch_than_documented.py` passes.
- `tests/reproductions/datapath/bug_710_long_keys_need_more_scratch_than_documented.py` shows the rest.
