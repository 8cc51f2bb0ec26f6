# Bug 80: a blocked task, a failed thread creation and a read of many outputs are not handled

State: partly fixed

Known issue: `read` needs about 3 MiB of memory for each output, and the Python reader keeps the sources of all of them. Read fewer outputs at once, or merge them with a job.

Found by the model tester "design", by reading, on 2b3457f.

## Symptom

`read` aborts under a limit that leaves no room for a thread's stack. The other two cases were not observed.

## Cause

`~TaskExecutor` waits without a timeout unless a signal arrived. Nothing catches the exception of a failed thread creation. `src/output/output_reader.cc` loads the sources of all outputs without a budget, and a full read can keep 32 MB of checksums for each TB.

## Fix

Threads: `run_in_parallel` continues with the threads that it has. Every other thread is started by `start_thread` or `start_async`, which retry for 5 s, since other threads may end, and then exit with status 3 and the limits to raise. Returning an error from each of the 18 places was rejected: most are constructors, and the process cannot continue without them.

Blocked task: a worker that ends without a signal destroys its service on another thread, waits 2 s for it, and exits with its own status and error.

Many outputs: `read` and `ranges` load the sources in batches of 192 MiB of input lists, and compare each pair of batches. Afterwards they keep only the sources with the URL of a missing file. A limit with a refusal was rejected, since it would refuse reads that work. The pages of a checksum file are freed after its last range. Each output still takes its manifest and 2 MiB of read-ahead, as in any merge. The Python reader is unchanged.

The model tester "limits2" (find 4, on 63691c1) measured 590 MiB for a read of 200 outputs: each merged stream has at least 2 MiB of read-ahead. That is not attempted. `test_memory_of_a_read_does_not_grow_with_the_number_of_outputs` is its expected failure, marked `large`.

## Cost

One allocation for each thread. A merged read sends one more concurrent HEAD or `stat` for each output. Beyond one batch, about 500,000 sources, input lists are read again: `n` batches take `n(n+1)/2` loads.

## Tests

`test_command_that_cannot_create_a_thread_names_the_limit` (an abort on 2b3457f) and `test_worker_with_a_blocked_task_exits_if_its_coordinator_refuses_it` (no exit within 180 s on 2b3457f), in `tests/faults/test_process_limits.py`.

`MergedOutputsTest` uses small batches, and finds a repeated source and a late file's holder in any two of them. It tests a new function, so it could not run before the fix. The memory itself was not measured.
