# Bug 188: one failed stat of a shared scratch gives two workers one id

State: partly fixed

Known issue: If a shared `--scratch` is mounted again, and a worker restarts before the others have stored a run, two workers can get one id and replace each other's session. Restart all workers of that disk.

Found by the model tester "core3" (find 4), on 6491d93. Release 1.2 has it too.

## Symptom

After one `EIO`, a worker moved to a new subdirectory and unlocked its old one. A second worker took that, with its id. Each then replaced the other's session without end, and a job of 66 maps had up to 67 reruns.

## Cause

`ScratchSpace::ensure_writable_directory` (`src/worker/scratch_space.cc`) took any error for a replaced disk.

## Fix

A worker leaves its subdirectory only if the path is absent or names another inode than it locked. After any other error, it skips that disk for one run.

The model tester "disks3" found that after a remount, which drops all locks, a worker took any free subdirectory but kept its id (find 5, on 85eeaca). It now first locks its own path. By reading, a window remains until its next run; no test shows that. Locking again in each probe was rejected, since a hung disk would then block the probe and the choice of another disk.

## Cost

With a single disk, such an error fails one attempt. Each run costs one `stat` of the directory, and no longer two `fstat`.

## Tests

`test_worker_keeps_its_subdirectory_after_a_failed_stat` in `tests/faults/test_shared_scratch.py` found a second subdirectory before. `ReturnsToItsOwnSubdirectoryAfterARemount` in `src/worker/scratch_test.cc` covers the remount. Both scripts pass.
