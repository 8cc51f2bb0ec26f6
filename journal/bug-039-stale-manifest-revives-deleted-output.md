# Bug 39: on S3, an old leader writes its manifest into a deleted output

State: partly fixed

Known issue: On S3, a manifest PUT that the network delays until after its output was published and deleted creates the manifest again; readers then report missing files, never wrong records; delete that manifest again.

Found by the model tester "leads" (find 5), on 2b3457f.

## Symptom

A leader was paused before its manifest PUT. Its successor published, and the operator later deleted
the output. The old leader's manifest then appeared and listed only deleted files, so readers and
the nightly command reported data loss.

## Cause

`If-None-Match` is the only fence of a publication, and deleting the output removes it. The staged
files were checked only at the start of the publication.

## Fix

Each attempt of the manifest's PUT now follows a check that the first range still exists. It joins
the existing check that the manifest is absent, and both are repeated if they took over 2 s, which
is less than a takeover. That stops a leader that is paused anywhere but between this check and the
send.

A PUT that is already on its way is not stopped: to the store, it equals the first publication into
an empty prefix. Two remedies were examined.

- The publisher deletes its manifest if it finds the ranges gone afterwards. A delayed PUT may have
  no publisher left, and a stale DELETE could remove a later job's manifest, which is worse.
- The manifest is a multipart upload, which the winner aborts before it reports success. This was
  tried with boto3 against MinIO of January 2025, and works there: the old upload was listed, and
  after its abort and the manifest's deletion, both a delayed completion and a duplicate of the
  winner's got `NoSuchUpload`. Each of 150 races of four completions with `If-None-Match` had one
  winner. It is not in the product. It replaces the request on which every commit's atomicity
  rests, and cannot be tested on Amazon S3 here. It would refuse stores that enforce the condition
  only on PUT, and need `s3:ListBucketMultipartUploads` for every job. A mistake there would replace
  a manifest silently, whereas this bug gives readers an error.

## Cost

One GET of one byte for each commit on S3.

## Tests

`test_old_leader_writes_no_manifest_into_a_deleted_output` found the manifest before the fix. The
original script passes, but fails with `--delayed-put`, as does the expected failure
`test_delayed_put_writes_no_manifest_into_a_deleted_output`.
