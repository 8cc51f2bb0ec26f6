# Bug 157: a nightly command on a host without the outputs' mount excludes nothing

State: fixed

Found by the model tester "core" (find 1), on 2b3457f.

## Symptom

The cluster published a file that the preceding night already held. The command then exited 2.

## Cause

The script took its own host's `no_manifest` for the absence of an output.

## Fix

If the script sees no output in the whole window, it asks the coordinator, with a dry run that has each other night's output as its input. An output that only the coordinator sees refuses the command before any job. The job history was rejected as evidence: it can be lost, and it names outputs that were deleted on purpose.

## Cost

Six dry runs for a command whose window has no output, as on the first night.

## Tests

In `tests/integration/test_nightly_options.py`: `test_host_without_the_mount_of_the_outputs_starts_no_job` had a second output before the fix. Every first night of the other tests is the ordinary case. The original script passes.
