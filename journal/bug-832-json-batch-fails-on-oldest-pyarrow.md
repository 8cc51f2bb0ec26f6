# Bug 832: JSON batch fails on oldest pyarrow

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "clients".

## Symptom

With pyarrow 14, `read_batches` and `open_table` fail for JSON records of under 84 bytes; later
releases work.

## Cause

pyarrow 14 limits a JSON block to 100,000 rows.

## Fix

The package requires pyarrow 15, with which the tester's script passed for the tester.

## Cost

pyarrow 14 is no longer supported.

## Tests

None, since the tests install one release of pyarrow.
