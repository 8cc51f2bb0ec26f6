# Bug 188: one failed stat of a shared scratch gives two workers one id

State: fixed

Found by the model tester "core3" (find 4), on 6491d93. Release 1.2 has it too.

## Symptom

After one `EIO`, a worker moved to a new subdirectory and unlocked its old one. A second worker took that, with its id. Each then replaced the other's session without end, and a job of 66 maps had up to 67 reruns.

## Cause

`ScratchSpace::ensure_writable_directory` (`src/worker/scratch_space.cc`) took any error for a replaced disk.

## Fix

A worker leaves its subdirectory only if the path is absent or names another inode than it locked. After any other error, it skips that disk for one run.

## Cost

With a single disk, such an error fails one attempt. Each run costs one `stat` of the directory, and no longer two `fstat`.

## Tests

`test_worker_keeps_its_subdirectory_after_a_failed_stat` in `tests/faults/test_shared_scratch.py` found a second subdirectory before. The original script passes.
