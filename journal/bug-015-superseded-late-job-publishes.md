# Bug 15: a late job publishes after its night was sorted again

State: fixed

Found by the model tester "leads" (find 2), on 2b3457f.

## Symptom

A night's outputs were deleted and sorted again while its late job was sealed, either running or in
a backup. That job then published, so its records were in two outputs, or came back after their
withdrawal.

## Cause

After the seal, nothing depended on the outputs in `--exclude-sorted`.

## Fix

A submission records the job id of each output that it excludes. The commit reads those manifests
last, and fails with `input_changed` if one is absent or another job's. It also fails if its listing
shows that an excluded output, such as a new `OUTPUT-late-N`, now holds one of the job's files. A
repeated command takes the present outputs, and keeps the ranges if the job's files are still
unsorted.

The listing alone would not do: a night that is sorted again without a withdrawn file shows no
overlap. Commit times would depend on clocks. A decided commit is withdrawn in this case, since no
repetition could publish it.

The late outputs that a named output implies are pinned too. The first fix missed them (model tester
"identity", find 9; `test_late_job_fails_once_an_earlier_late_output_is_deleted`).

The model tester "core2" found two more faults (finds 1, 7, 8 and 10):

- A commit that waited for the log, a comparison or its output published with checks of any age. A
  publication now starts within 2 s of a check, or the check is repeated. After a repetition, the
  next wait may be twice as long as the last, so that a slow log cannot prevent the commit. A change
  during the publication itself, which on S3 retries for 30 s, is still not seen.
- The withdrawal of a decision kept the files, on S3 even after `cancel`, in case a manifest had been
  written and moved. An old leader then published the failed or cancelled job, or the files stayed
  for ever and failed every glob. Such a job's files are now deleted before its failure is reported,
  which stops that leader; if it was faster, the cleanup finds its manifest, and the job succeeds. A
  repeat starts a new job. No trace shows whether a manifest was written, so this gives up one that
  was moved before its job reported success, if its excluded output is gone too.

## Cost

A commit that waits over 2 s lists the input and the output again, compares changed files again, and
logs another decision.

At the submission, one more listing for each named output, and one more read of its manifest and of
those of its late outputs; at the commit, one read of each. Deleting an excluded output now fails a
job until its commit, as it already did until its seal. The request gains an optional field.

## Tests

`test_late_job_fails_once_its_night_is_superseded` and
`test_late_job_fails_if_another_late_output_has_taken_its_file`: the job succeeded before the fix.
`test_late_job_keeps_its_ranges_if_the_new_night_lacks_its_files` covers the recovery. The original
script passes with the restored backup. Its two `--running` forms wait for a second job, which the
nightly command now submits only after the late job has ended; without that wait, both pass.

`test_late_job_fails_if_its_night_is_deleted_while_its_decision_waits` and
`test_old_leader_does_not_publish_a_superseded_job` found a published output
before the later fixes.
