# Bug 182: after a state restore, a night that is sorted again keeps its job id

State: fixed

Found by the model tester "core2" (find 9).

## Symptom

The backup had the night as `prepared`. The night was published, the backup restored, and the output deleted and sorted again. Shards 0/2 and 1/2 of one pinned URL both exited 0, with 3,850 records, where the outputs had 4,000 and 3,700. By reading, the pins of `--exclude-sorted` miss the replacement too.

## Cause

A pin is only the job id. A continued job keeps its id, and after the deletion neither the restored log nor the storage shows that it has published.

## Fix

A pin is the job id and the manifest's `commit_time`: `URL#job_id=JOB_ID@COMMIT_TIME` in both readers, and one more field for each output in `--exclude-sorted`. Two publications with one pin would need the same millisecond.

Rejected: the records' checksum, which stays if the same records get other ranges; and a new id for each continued job, which would break `wait` and the staging directory.

The model tester "moves3" (find 6) showed that a skipped copy still identified its holder by the job id alone, and so stayed refused. It now records a hash of the pin, of the same size.

The `exclusions` of an input list keep the job id, by which the nightly command notices a moved output. It need not tell the two outputs apart: the second is at the same URL, and its files are compared themselves.

## Cost

None. No release has had the earlier form of the URL.

## Tests

In `tests/faults/test_restored_state.py`, `test_pinned_url_fails_once_a_restored_job_has_sorted_its_night_again` and `test_late_job_fails_once_a_restored_job_has_sorted_its_night_again` got exit status 0 before the fix. The original script passes. `test_night_that_a_restored_job_sorts_again_releases_the_next_nights_copy` in `tests/integration/test_nightly_status.py` got status 4 before the repair of that find, whose script passes.
