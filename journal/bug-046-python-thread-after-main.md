# Bug 46: Python threads read no record of a zstd output once the main thread has returned

State: fixed

Found by the model tester "clients" (find 4), on 2b3457f.

## Symptom

Each reading thread died with `cannot schedule new futures after interpreter shutdown`, and the process exited 0.

## Cause

`ThreadPoolExecutor` refuses work when the main thread ends, before other threads are joined.

## Fix

The frame reader starts plain threads. If one cannot be started, which Python 3.12 may refuse at that point too, the caller does its part.

## Cost

None: the executor was created for each call too.

## Tests

`test_thread_reads_compressed_output_after_main_thread_has_returned` in `tests/integration/test_read_process.py`; on 1.2 it got that error. The original script passes. Both ran on Python 3.11.
