# Bug 111: `read` exits 2 after it has written records

State: fixed

Found by the model tester "clients" (find 7), on 2b3457f.

## Symptom

A read of an output that was deleted meanwhile exited 2, which means "before any work".

## Cause

The storage's "not found" reached the exit status unchanged.

## Fix

Once the streams have started, an absent file is data loss, as it is at the start and in Python.

## Cost

None.

## Tests

`test_read_of_an_output_that_is_deleted_meanwhile_exits_with_status_1` in `tests/integration/test_read_shards.py`; 1.2 exited 2. The original script passes.
