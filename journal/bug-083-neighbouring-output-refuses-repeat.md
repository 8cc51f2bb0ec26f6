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

The first fix ignored the option altogether. The model tester "identity" (find 2) showed that a
command for the whole input then exited 0 for an output of only the late files. A command is now
refused if it drops an exclusion whose output still exists and has, under the same URL, a file that
the published output lacks. The output's own late outputs do not count.

## Cost

A repeat reads the input list of each existing output that it no longer excludes.

## Tests

`test_exclusion_of_other_outputs_is_no_part_of_a_published_job` got "other inputs" before the fix.
For a finished job, `test_added_exclusion_that_refuses_a_file_of_the_job_is_refused` now expects the
refusal that names the file. The script of find 14 passes. That of find 8 now sees the late file
sorted in both of its cases, but still fails: it expects exit status 0 where a night's outputs were
deleted and its input was not, which the fix of bug 2 reports with status 4.

`test_command_for_the_whole_input_is_refused_by_an_output_of_its_late_files` got exit status 0 after
the first fix.
