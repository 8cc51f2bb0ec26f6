# Bug 11: `--exclude-sorted` skips a file by the digest of its previous version

State: fixed

Found by the model tester "input" (find 1), on 2b3457f.

## Symptom

A prepared file was replaced by other records of equal size, and an excluded output held its old content. If the next map of its split failed because of a neighbour, the job skipped the file as sorted, and exited 0.

## Cause

A split keeps its result when a file gets another version, so that unchanged runs can be reused. `visit_mapped_files` paired that result with the newly pinned version. The seal's listing trusted the digest, and recorded the file as a known copy for the commit's listing too.

## Fix

`visit_mapped_files` uses a result only if its `version_hash` is that of the pinned files, as `RunCatalog` does. A sealed job is exempt, because its commit pins versions in which it has found the sealed content.

Two callers ask only whether a file was ever read, to list it in `removed_sources`. They pass `kAnyVersion`. With the strict rule, deleting the neighbour of a re-sent file would fail the job.

Deleting the result at the change of version was rejected: it changes the replay of existing logs.

## Cost

One hash of each split's versions for each call before the seal. The seal's listing reads the heads of files whose result is outdated.

## Tests

`test_sorted_proof.py::test_digest_of_a_replaced_version_does_not_skip_the_file` failed on 1.2 with the file in `skipped_files`. Its first version passed on 1.2: the gzip file was so small that the submission found the damage. The tester's script passes with both triggers.
