# Bug 40: the documented downgrade to 1.0 deletes a file of a published S3 output

State: continued

What release 2.0 left of it is [bug 784](bug-784-downgrade-to-1.0-deletes-checksum-files.md).

Found by the model tester "operator" (find 9), on 2b3457f.

## Symptom

After a downgrade with an empty `--state`, the repeated command exited 0 and deleted `_checksums-*.bin`. `read` of 1.2 then failed.

## Cause

A repeat in 1.0 takes over the published job and deletes every key below `_data/JOB_ID` except the ranges and the input list. Since 1.1 the checksum files are there too.

## Fix

1.0 cannot be changed, so the procedure is new. It denies 1.0 the deletion of both forms of checksum file. It also has failed and prepared jobs cancelled first, because no older release deletes the `.unfinished` marker of a forgotten job.

These options were rejected, by reading:

- A new manifest version, or a job id that 1.0 refuses, stops 1.1 and 1.2 too. The former also breaks the promise that 1.0 reads raw outputs.
- Checksum files in a sibling of `_data/JOB_ID` would be deleted by the earlier runbooks' step for a lost state, which removes every such directory but the manifest's.
- Neither these nor another location protects the outputs that 1.1 and 1.2 have published, so the policy is needed in any case.

No fix is possible for the existing outputs. The deletion is a request of the released 1.0 program, with the user's credentials, on objects that 1.1 or 1.2 wrote; no code of this release runs at any point of that sequence.

An older release keeps its own bugs. In particular, none knows of the files that are retained for a moved manifest (bug 10).

## Cost

Under the policy, 1.0 answers such a repeat after 60 s, and retries its cleanup every 30 s. New jobs are not delayed. No change of format or protocol.

## Tests

`tests/integration/test_downgrade.py` takes the policy from the manual, applies 1.0's deletion rule with those credentials on MinIO, and verifies the output. With the earlier manual, `verify` failed. `tests/known_bugs/test_known_downgrade.py` is the expected failure without the policy.

The original script has no policy, and still shows the deletion. With the policy added for 1.0, the built releases deleted nothing: from this release to 1.0, 1.1 and 1.2, and from 1.1 and 1.2 to 1.0.

## The requirement

The two situations that release 1.0 cannot tell apart are a leftover of its own job and a later release's checksum file:
both are keys below `_data/JOB_ID` that it does not know. No default of this release runs in that sequence. The manual
states that a downgrade to 1.0 is unsupported without the policy, and `tests/integration/test_downgrade.py` tests the
policy. The expected failure is deleted.

## Independent review

By a model that did not write the above. It deleted the checksum files of a raw and of a compressed output on MinIO. `read` fails and names the file. A job with that output as its `--input` restores every record, checked against the manifest, and the manual now says so. Reading without those files by default was rejected: a partial read would return unchecked records. The policy's test passes, with a model of 1.0's deletions. Verdict: the requirement stands, and breaking it loses no record.
