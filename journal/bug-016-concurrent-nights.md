# Bug 16: two nights that run at once both sort one file

State: fixed

Known from the journal, and reproduced by the model tester "known" (K9), on 2b3457f.

## Symptom

One file was in two nights' directories, and the second command started before the first job had ended. Both outputs held the file, and both commands exited 0.

## Cause

A job excluded only the outputs that were published at its submission.

## Fix

- A command first waits for every queued or running job of the nights around it. A lock alone would not do: the job of an interrupted command runs on. `status` and `wait` take `--config` for this, as `verify` does, since the secret's path may be in that file.
- `flock` on a file in `~/.cache/rangesort` closes the interval between that check and the job's acceptance. A lock in `/tmp` could be held by any user. A command that cannot create the file warns and goes on, since it worked without a home directory before.
- At its end, each command reads no records from the window's outputs, which compares their sources. A file in two of them gives exit status 4, on every repeat and whatever caused it.

So two commands that start together on different hosts can still both sort a file, but the later one fails loudly. Cancelling the later job after its acceptance was rejected: it would discard prepared work, and a small job can end first. Letting `--exclude-sorted` name outputs that do not exist yet would close the interval, but needs a new option, and a suspended job would still publish a stale selection.

If a night's first output was deleted and its late outputs were not, the new first job now excludes those too.

The model tester "nights" found three faults in the first version. One lock for all URLs that differed only in digits coupled distant nights and other sites, and ignored `--timeout`; there is now a lock for each night, and a command takes those of the nights with which it can share a file. An unreadable output up to six nights away stopped tonight's job; it now stops only the jobs that exclude it. One output with another key turned the comparison off; a dry run of a merge now does it then.

## Cost

One `status` request; 42 probes of outputs instead of 16 in an ordinary night; and one more read of four nights' manifests and input lists on the script's host. Commands for nights up to nine days apart run one at a time, whatever their priority, and each night leaves an empty lock file.

## Tests

In `tests/integration/test_nightly_window.py`: `test_night_excludes_the_output_of_an_unfinished_job`, `test_nights_that_start_together_sort_a_file_once` and `test_late_output_that_outlives_the_first_one_is_not_sorted_again` left a file in two outputs before the fix. `test_file_in_two_outputs_is_reported_until_a_night_is_sorted_again` covers the report. Ordinary cases: `test_unfinished_job_of_other_outputs_delays_no_urgent_night`, `test_outputs_may_differ_in_their_key_and_keep_duplicates` and `test_night_runs_without_a_writable_home_directory`. The original script passes. `test_lock_delays_only_nights_that_can_share_a_file_and_obeys_the_timeout`, `test_unreadable_output_stops_only_the_jobs_that_exclude_it` and the other-key case of the report's test failed on the first version.
