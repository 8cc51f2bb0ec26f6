# Bug 83: a repeat exits 2 once a neighbouring night's output appears or is deleted

State: fixed

Found by the model tester "operator" (finds 8 and 14), on 2b3457f.

## Symptom

The nightly command was refused with "which had other inputs", and sorted no late file.

## Cause

The script's `--exclude-sorted` options follow the outputs that exist. With other ones, any late or
missing file counted as another selection of input.

## Fix

`--exclude-sorted` is no part of a published job's identity. Its files are compared directly, so a
difference is a late file or `input_changed`. An unfinished job still compares these options, since
they decide what it will publish.

## Cost

None.

## Tests

`test_exclusion_of_other_outputs_is_no_part_of_a_published_job` got "other inputs" before the fix.
For a finished job, `test_added_exclusion_that_refuses_a_file_of_the_job_is_refused` now expects the
refusal that names the file. Both original scripts pass.
