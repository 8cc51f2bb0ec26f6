# Bug 36: a continued job leaves out a new or repaired file although it keeps no range

State: fixed

Found by the model tester "leads" (find 6), and known before as K32, on 2b3457f.

## Symptom

A failed job was continued after a correction of equal size, or before its first range. It wrote
every range, yet left a new file out. A repaired file stayed in `omitted_files`.

## Cause

The job kept its list of files once it had range *boundaries* and no file had another size. Omitted
files were never looked at again.

## Fix

- A job without accepted ranges takes new files, unless a new job would be refused for one of them.
- The list is kept only while each omitted file is still bad. A file
  that a map found malformed counts as that while it has the same version.
- Only the maps show whether a file of equal size has changed. If they do, the seal takes the new
  files as well, once for each submission.

Rejected: taking new files whenever a version differs. A file that is merely sent again would then
cost all ranges.

## Cost

A repaired file now costs a failed job its ranges, instead of needing a late job. The state gains an
optional field.

## Tests

`test_continued_job_that_keeps_no_range_takes_a_new_file` and
`test_continued_job_sorts_a_repaired_file`: the file was late or omitted before the fix. The case
`failed` of `test_bad_file_that_is_repaired_during_its_job_is_named_and_sorted_later` asserted the
bug, and the second test replaces it. The original scripts pass.
