# Bug 6: an old leader's manifest, of other input, counts as the job's success

State: fixed

Found by the model testers "coordinator" (find 1) and "leads" (find 3), on 2b3457f.

## Symptom

A leader was paused in its publication, or its PUT was delayed. Its successor failed on a foreign
file, and the job was continued with corrected input. The old manifest then arrived, and the job
succeeded with the old records. On S3, a job also succeeded with a manifest that listed a range
which it had revoked.

## Cause

Foreign data withdrew the commit, although an earlier publisher succeeds as soon as that data is
removed. A found manifest was compared only by the job id, which a continued job keeps.

## Fix

- Foreign data without a manifest no longer withdraws a commit that another publisher may hold. The
  job ends with `commit_unknown`, keeps its input, and publishes when its command is repeated. If
  the input differs by then, that command submits again after the success, and exits 1 with
  `input_changed`.
- Once a job has had a decision, a manifest must list its accepted files: their counts, checksums,
  block digests and, on S3, URLs. Otherwise the job fails with `output_exists`, and the message says
  what to delete.

Another job's manifest still withdraws the commit, since the job could otherwise never be cancelled.
Its publishers are stopped first: see [bug 39](bug-039-stale-manifest-revives-deleted-output.md).

## Cost

After a takeover during a publication, a job whose output holds foreign files cannot be cancelled
and does not expire until they are moved and the command is repeated. The protocol gains
`needs_confirmation`.

## Tests

`test_commit_that_an_old_leader_can_publish_takes_no_other_input` (the other input was accepted),
`test_repeated_command_publishes_the_decided_commit_and_compares_it` and
`test_stale_manifest_that_lists_a_revoked_range_fails_the_job` (the job succeeded).
`OutputCommitTest.ForeignDataAfterATakeoverKeepsTheDecidedFiles` now names the foreign manifest, and
`ForeignDataWithoutAManifestKeepsTheDecision` covers the other case.

The original script of find 1 passes. That of find 3 stops in its set-up, because it waits for a PUT of the
manifest, which is now a multipart upload. With the completion in its place, it passes on release 1.3: the
other input is refused, and with `--lost-range` the job fails.
