# Bug 49: a caching mount hides a new file

State: partly fixed

Known issue: a listing cache beneath another mount, or in a FUSE mount without a subtype, can hide a new input file from a job that succeeds; turn that cache off, or use the bucket's `s3://` URL.

Known from journal/audit-of-environments.md, and reproduced by the model tester "known" (K1), on 2b3457f.

## Symptom

On `rclone mount`, on sshfs behind a link and on sshfs with `dcache_timeout=300`, a night was called complete without a file that was on the server.

## Cause

Only sshfs was known, only by the prefix of a URL, and its wait was a constant.

## Fix

`ListingCacheGuard` looks up the mount of each directory that a submission or seal lists, after links. On sshfs only a listing from the server has entry types, so two such listings bound the cache's timeout; the guard waits that long, and refuses if it finds no bound in 65 s. Other FUSE subtypes are refused unless they are in a list of overlays and coherent network file systems. That list rests on general knowledge; only bindfs and unionfs were run. `--include MOUNT_POINT` overrides both refusals.

The rest has no fix in a client: an overlay's entry in the mount table does not say what is beneath it, and a cached listing equals a current one.

## Cost

One path resolution for each listed directory. The first listing on default sshfs waits 21 to 42 s instead of 21 s. A correctly configured mount of another FUSE type needs `--include`.

## Tests

The tests of `tests/faults/test_caching_mounts.py` fail on 2b3457f: one output lacks a file, and the other jobs are not refused. The ordinary cases are in `test_shared_mounts.py`. `known/caching_mount_hides_input.py` passes in its three variants; its rclone control would now need `--include`. `test_cache_beneath_another_mount_hides_no_file` is the expected failure.
