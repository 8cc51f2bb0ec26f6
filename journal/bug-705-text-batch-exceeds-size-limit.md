# Bug 705: text batch exceeds size limit

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "clients".

## Symptom

With short CSV fields, a batch of `read_batches` has up to 32 MiB instead of the promised 8.

## Cause

The limit applied to the text, and Arrow adds four bytes for each field.

## Fix

A batch is halved until it is within the limit, or has one row.

## Cost

None; slices copy nothing.

## Tests

- `tests/reproductions/clients/bug_705_text_batch_exceeds_size_limit.py`
