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
- A continued job tries each omitted file again, unless the listing shows it as bad, or a map found
  this version malformed. New files stay late meanwhile.
- Only the maps show whether a file of equal size has changed, or an omitted one was repaired. If
  so, the ranges are lost, and the seal takes the new files as well, once for each submission.

Rejected: taking new files whenever a version differs. A file that is merely sent again would then
cost all ranges. The first fix made that mistake for omitted files, as the model tester "identity"
showed (find 3).

## Cost

A repaired file now costs a failed job its ranges, instead of needing a late job. The state gains an
optional field.

## Tests

`test_continued_job_that_keeps_no_range_takes_a_new_file` and
`test_continued_job_gives_up_its_ranges_only_for_a_repaired_file`: the file was late or omitted
before the fix, and after the first fix a file that was sent again, still bad, cost the ranges. The
case `failed` of `test_bad_file_that_is_repaired_during_its_job_is_named_and_sorted_later` asserted
the bug. The second test replaces it, with the exact number of reduces and no rerun wherever the
ranges can be kept. That case now repairs the file after the job has been resumed, with its other
assertions unchanged, and `test_bad_file_that_is_repaired_while_its_job_is_failed_costs_no_other_map`
has its earlier order of events. The original scripts pass.
