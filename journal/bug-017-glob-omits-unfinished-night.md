# Bug 17: a month's glob silently omits a failed or unfinished night

State: fixed

Found by the model tester "leads" (find 1), on 2b3457f.

## Symptom

With one of three nights failed or queued, `read 'sorted/2027-03-*'` and the month's merge exited 0 with two nights, and no message named the third. Only the merge on POSIX refused a night that had started.

## Cause

An unfinished output is recognized by its staging directory. A queued job had none, and on S3 that prefix had no key before the first range. `read` listed the POSIX staging directory, but ignored it. A glob with a literal last component, such as `sorted/*/out`, never looked for one.

## Fix

Every accepted job shows in storage. The coordinator creates a queued job's staging directory once the log holds the job, and on S3 writes the empty object `_data/JOB_ID/.unfinished`, which cleanup deletes. The merge's existing refusal then applies on both kinds of storage. `read` and Python's `find_outputs` leave such an output out, and name it in a warning.

A month is merged long after a failed job's 48 hours. When its work expires, the empty staging directory or the marker therefore stays, until the job is cancelled or another job takes its output. A night whose command was refused or never run has no job, and so no name that a glob could match; the nightly command reports it.

Rejected: asking the coordinator for its open jobs. Readers have no coordinator, and `sort` has its own. Creating the directory while the submission is inspected would leave one behind for each refused command.

The model tester "identity" tried the first version of this fix:

- Find 11: the night was omitted again once its job had expired. The marker now stays, as above.
- Find 5, a regression: a job that was queued behind a running merge made the merge's last listing fail, so its manifest got a permanent `input_warning`. That listing now puts the unfinished output in `late_files`, and still finds the other late files. A read with that output does not warn of it.
- Find 12: a job stages beside the target of a symbolic link, so a merge saw only an empty directory. It now looks there.

The model tester "readers" found two more regressions:

- Find 2: a glob in `--exclude-sorted` refused the repeat of an accepted job once a later night was queued. A command whose own output has an accepted job is now exempt, as one with a published output was. A new job is still refused while another match is prepared, because both could sort one file.
- Find 4: `cancel` cannot remove the marker of a job that the coordinator no longer knows. The marker stays, because the night is still missing, also if another cluster's output was deleted again. The refusal and the manual now say to delete it. The script expects the merge to succeed without that step, and still fails.

The model tester "merges" (find 1) showed that the exemption for an accepted job sorted a file into two nights: a preparation has the same marker, and its publishing command lists the input again. Only the coordinator can tell the two apart, so the client now sends its refusal with the request, as `listing_refusal`. The coordinator takes it for the result of the listing. Such a request still attaches to a queued or running job, but creates or continues none.

The model tester "clients3" (find 7, on 6491d93) showed that a POSIX glob missed a night that committed during the listing: the output did not exist yet, and its staging directory no longer did. Python now lists the staging directories first. The program reads the directory a second time if a hidden entry has vanished. Both tests of `tests/faults/test_glob_during_commit.py` failed before. The model tester "paths3" (find 7) then made it miss both names between two `getdents` calls of a large directory. So it also reads again if the directory's modification time has changed, which costs two `stat` calls for each listed directory. `test_program_lists_again_if_the_directory_changes` failed before.

The model tester "operator3" (find 4, on 6491d93) showed that a job that release 1.2 had left failed or prepared on S3, without a range, had no marker after the upgrade. A new leader now prepares the staging directory of each such job. `test_glob_reports_a_stopped_job_without_a_marker` found no marker before that, and the tester's script passes.

## Cost

One PUT and one DELETE for each job on S3. A glob costs one HEAD or `stat` for each match, and on S3 one listing for each match without a manifest. A merge on S3 is now refused while a matching job is unfinished, as on POSIX. A request has one more field, and the refusal of a glob needs the coordinator. Release 1.2 reads published outputs as before.

## Tests

In `tests/integration/test_read_globs.py`, on POSIX and S3: `test_glob_reports_failed_night`, `test_glob_reports_failed_night_after_its_work_has_expired` and `test_glob_reports_running_and_queued_nights_until_they_are_cancelled`. On 1.2 the read printed nothing. The original script passed in all three forms. Since the nightly command reports a night without output, its set-up must accept exit status 4 for the third night; it then passes. The tester's finds have `test_night_that_is_queued_behind_a_merge_is_late_for_it` and `test_night_that_is_a_symbolic_link_hides_no_output`, and its scripts pass.

The fault test `test_job_whose_publication_was_rejected_can_be_discarded` now expects exactly the marker after an expiry on S3, in place of no key.

`test_merge_says_how_to_remove_the_marker_of_an_unknown_job` and `test_exclusion_glob_refuses_an_unfinished_night_after_a_preparation` failed before those changes. So did `test_exclusion_glob_does_not_refuse_the_repeat_of_an_accepted_job`.

The three original scripts stop in their set-up, because the third night now exits with status 4 for the missed second one. With that status accepted, all three pass on 6491d93.

The model tester "operator5" (find 8) showed that a failed S3 job of 1.2 that had ranges got no marker, so it left no key once it expired. Each failed job now gets the marker when a coordinator starts, for one PUT. `test_glob_reports_an_expired_job_that_had_ranges_and_no_marker` found no key before. The original script passes.
