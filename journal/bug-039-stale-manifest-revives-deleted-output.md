# Bug 39: on S3, an old leader writes its manifest into a deleted output

State: partly fixed

Known issue: On S3, a paused leader or a delayed request can still publish a failed or cancelled job after a takeover in its commit: if it failed with `output_exists` and the other manifest is deleted, if two replaced leaders resume, or if the state was restored from before the commit. End replaced leaders and `cancel` the job before you delete a manifest, and delete an output that appears afterwards.

Found by the model tester "leads" (find 5), on 2b3457f.

## Symptom

A leader was paused before its manifest PUT. Its successor published, and the operator later deleted
the output. The old leader's manifest then appeared and listed only deleted files, so readers and
the nightly command reported data loss.

## Cause

`If-None-Match` is the only fence of a publication, and deleting the output removes it. The staged
files were checked only at the start of the publication.

## Fix

The first fix checked, just before each attempt of the manifest's PUT, that the first range still
existed. That stopped a paused leader, but no PUT that was already on its way: to the store, it
equals the first publication into an empty prefix.

The manifest is now a multipart upload of one part, which can be aborted. A publisher writes a marker
into the staging directory, creates the upload, checks that `.unfinished` and the first range exist and
the manifest does not, and completes the upload with `If-None-Match`. Cleanup aborts the manifest's uploads if it finds
such a marker. To withdraw a decision (bug 15), the check deletes `.unfinished`, aborts them, and
reads the manifest last. A publisher thus fails its check, or its upload is aborted, or its manifest is found.

At first `.unfinished` replaced the first range, but a successor creates it again (model tester
"commit3", find 1; `test_paused_leader_publishes_no_deleted_ranges_beside_a_new_marker`).

After a restore of the state, cleanup kept the upload's marker with the files of the unlogged
publication, and so aborted nothing (find 6; `test_cancellation_after_a_restore_aborts_the_upload`).

The cleanup of an earlier job can abort the upload of a later one, which then repeats it. Some stores
have enforced `If-None-Match` only on PUT, so the probe of an output's store tests a completion too.

On MinIO of January 2025 with four drives, each of 150 races of four completions had one winner, and in
150 races with an abort no object appeared after the abort's reply. The abort won only one of those.
Amazon S3 is not tested.

Not stopped are a PUT of an earlier release, an upload that the store does not list, and a publisher
that resumes just after a second replaced leader has created `.unfinished` again. A delayed or repeated
request can leave an empty upload, or its marker.

Rejected: the publisher deletes its manifest if it finds the ranges gone afterwards. A delayed PUT may
have no publisher left, and a stale DELETE could remove a later job's manifest, which is worse.

## Still open

The model tester "commit4" found these in 266a518, 4da8309, cae0555 and 0969eed. No repair was attempted.

- Find 1. Another job publishes the URL during the takeover, the successor fails the job with
  `output_exists`, and the user deletes that manifest. This withdrawal does not call `stop_publishers`,
  and the delayed cleanup discards its result. The job is then published in four ways:
  - a: the paused leader resumes, and the job stays `failed`. Also in 1.2.
  - b: it resumes during `cancel`, between the cleanup's listing and the deletion of `.unfinished`. By
    reading, this is a regression of 266a518, which removed `stop_publishers` from the cleanup; 1.2
    publishes without that timing too.
  - c: the abort gets status 503, `cancel` exits 0, and the delayed request arrives.
  - d: the unfinished output was deleted with the upload's marker, so `cancel` aborts nothing, and the
    delayed request lists absent files. Also in 1.2.
- Find 5. One leader is paused in the publication of a superseded job, and a second while it prepares
  the output. A third withdraws the decision, and the job is cancelled. The second then creates
  `.unfinished` again, which is not fenced, and the first publishes the retained ranges.
- Find 8, also in 1.2. The request is delayed, a state from before the decision is restored, and the
  excluded night is deleted. `wait` exits 1 with `input_unreadable`, and then the output appears. Without
  a logged decision nothing calls `stop_publishers`; only `cancel` aborts the upload.

`tests/known_bugs/test_known_commit_takeover.py` has expected failures for find 1a
(`test_paused_leader_does_not_publish_after_output_exists`), find 1d
(`test_cancellation_after_output_exists_aborts_an_upload_without_marker`), find 5
(`test_two_paused_leaders_do_not_publish_a_cancelled_job`) and find 8
(`test_failure_after_a_restore_aborts_the_upload`). Finds 1b and 1c have no test.

## Cost

On S3, a commit has six more requests than in 1.2, and its last one is no longer sent twice after
0.5 s. A coordinator's first job in a bucket has six more for the probe. A store that ignores the
condition of a completion is refused as an output. The bucket's event for the manifest is
`CompleteMultipartUpload` instead of `Put`.

## Tests

`test_old_leader_writes_no_manifest_into_a_deleted_output` found the manifest before the first fix, and
`test_delayed_request_writes_no_manifest_into_a_deleted_output` before the second. The other tests in
`tests/faults/test_manifest_upload.py` cover an aborted upload and the probe.

The original scripts of this bug and of bug 6 wait for a PUT of the manifest, so three of their forms
now stop in their set-up. With the completion in its place, all pass.

The fault tests that altered the manifest's PUT now alter its completion, and those for a range's
upload name a range, so that the probe does not take their faults.
`test_delayed_commit_whose_retry_is_refused_keeps_its_files` also denies the abort, which would
otherwise stop its delayed request.
The tests' list of unfinished uploads leaves out those of other buckets, which MinIO includes.
