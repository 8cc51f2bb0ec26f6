# Bug 157: a nightly command on a host without the outputs' mount excludes nothing

State: fixed

Found by the model tester "core" (find 1), on 2b3457f.

## Symptom

The cluster published a file that the preceding night already held. The command then exited 2.

## Cause

The script took its own host's `no_manifest` for the absence of an output.

## Fix

For each other night whose first output it does not see, the script asks the coordinator, with a dry run that has that output as its input and excludes it. An output that only the coordinator sees refuses the command before any job. The job history was rejected as evidence: it can be lost, and it names outputs that were deleted on purpose.

The model tester "window" found that the first version took any directory with records for an output (find 1), and asked only if no output at all was visible (find 7).

The model tester "core2" (find 14) showed that the late job of another night excludes nights up to two windows away, which were not checked. They are now, for up to six more dry runs. The test has that case as `output_before_the_window`.

Its find 15 was status 2 if the host lost the mount during the job. An output that has vanished by its verification now ends the command with status 3 (`test_host_that_loses_the_outputs_after_the_job_reports_an_unknown_outcome`). With `RANGESORT_NIGHTLY_VERIFY=none`, the other nights' checks still give status 4.

The model tester "core5" (find 6) showed that a night with `--exclude-sorted` and an undated input did not check the neighbours that it excludes. It does now, for up to six dry runs. `test_host_without_the_outputs_starts_no_job_for_a_night_with_an_exclusion` in `tests/integration/test_nightly_status.py` failed before.

## Cost

One dry run for each other night without an output: usually three.

## Tests

In `tests/integration/test_nightly_options.py`: `test_host_without_the_mount_of_the_outputs_starts_no_job` had a second output before the fix. Every first night of the other tests is the ordinary case. The original script passes.

Its case `one_output` and `test_directory_without_a_manifest_is_no_invisible_output` failed on the first version.
