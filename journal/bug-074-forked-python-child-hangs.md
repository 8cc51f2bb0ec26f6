# Bug 74: a forked Python child never exits

State: fixed

Found by the model tester "clients" (find 6), on 2b3457f.

## Symptom

A child that was forked while another thread read batches looped at its exit.

## Cause

The exit handler waits for running generators. In the child, their threads do not exist.

## Fix

After a fork, the child forgets the generators that were running.

## Cost

None.

## Tests

`test_child_that_is_forked_while_a_thread_reads_batches_exits` in `tests/integration/test_read_process.py`; on 1.2 the child had to be killed. The original script passes.
