# Bug 80: a blocked task, a failed thread creation and a read of many outputs are not handled

State: open

Known issue: A worker with a blocked task does not exit after an upgrade, a process aborts if it cannot create a thread, and a read of many outputs has no memory bound. Kill that worker, raise the process limits, or read fewer outputs at once.

Found by the model tester "design", by reading, on 2b3457f.

## Symptom

`read` aborts under a limit that leaves no room for a thread's stack. The other two cases were not observed.

## Cause

`~TaskExecutor` waits without a timeout unless a signal arrived. Nothing catches the exception of a failed thread creation. `src/output/output_reader.cc` loads the sources of all outputs without a budget, and a full read can keep 32 MB of checksums for each TB.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_processes.py`: `test_read_does_not_abort_if_it_cannot_create_a_thread`. It covers the thread creation in `read` only.
