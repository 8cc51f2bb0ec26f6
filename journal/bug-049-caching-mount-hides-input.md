# Bug 49: a caching mount hides a new file

State: continued

What release 2.0 left of it is [bug 632](bug-632-listing-cache-hides-new-file.md).

Known from journal/audit-of-environments.md, and reproduced by the model tester "known" (K1), on 2b3457f.

## Symptom

On `rclone mount`, on sshfs behind a link and on sshfs with `dcache_timeout=300`, a night was called complete without a file that was on the server.

## Cause

Only sshfs was known, only by the prefix of a URL, and its wait was a constant.

## Fix

`ListingCacheGuard` looks up the mount of each directory that a submission or seal lists, after links. On sshfs only a listing from the server has entry types, so the guard waits 21 s, as 1.2 did, and then reads each directory until it gets such a listing. It refuses after 65 s. Only one reader sees each expiry, so processes take turns by `flock`. Other FUSE subtypes are refused unless they are in a list of overlays and coherent network file systems. That list rests on general knowledge; only bindfs and unionfs were run. `--include MOUNT_POINT` overrides both refusals.

The first version measured the timeout at the mount's root. The model tester "patterns" broke it: one `mkdir` there gave a timeout of 3 s and a night without a file (find 1), concurrent commands took each other's expiries and were refused (4), and an unreadable root was refused (9). A lower limit of 21 s was rejected, because a longer timeout could still be measured too short. The nightly command also withheld `--include MOUNT_POINT` from the other nights (5); it now passes on an absolute pattern that is a mount point on its host.

The model tester "options" found a regression of the second version: the guard waits for one directory at a time, so eight directories that another program polled took 175 s instead of 23 s. A first listing now only collects the cached directories. The guard probes them together, 64 at a time, and the input is listed once more. That listing waits for any further directory by itself, so that a growing tree cannot repeat it without end. `tests/faults/test_caching_mounts.py`, marked `large`, was the expected failure.

The model tester "state2" (find 6) broke that version: an error of the stale first listing, such as a renamed entry, failed the command before the wait. The guard now waits in that case too, and only the second listing's error counts. `test_listing_waits_for_a_cached_directory_that_names_a_renamed_file`, marked `large`, fails on 8033cd0. The script passes.

With an attribute timeout above 20 s, a late job took a changed file that `--input` named for the sorted one. sshfs renews a file's attributes when it is opened, so the guard now opens each named file first.

### What has no fix

| | History A | History B |
|---|---|---|
| Setup | unionfs, or a daemon of the plain type `fuse`, over a local directory with `a.dat` | The same over a cached listing, while the server also has `b.dat` |
| Observable | That type in the mount table, and a listing of `a.dat` | The same |
| Right result | Sort `a.dat` | Wait, or refuse |

The mount table does not say what is beneath a FUSE daemon, and the name of the hidden file is unknown, so it cannot be looked up. The only safe rule would refuse every such mount.

## Cost

One path resolution for each listed directory. On sshfs with a cache, each directory and each named file is opened once more, and if another reader has filled the cache, a listing waits up to 20 s more for each 64 such directories, and is repeated. A long timeout may be refused only at the seal, if the first listing found the cache empty. A correctly configured mount of another FUSE type needs `--include`.

## Tests

The tests of `tests/faults/test_caching_mounts.py` fail on 2b3457f: one output lacks a file, and the other jobs are not refused. `test_changes_in_the_root_of_sshfs_do_not_shorten_the_wait_for_its_cache` and `test_accepted_mount_point_applies_to_the_late_files_of_a_preceding_night` fail on 7a18c38 instead. The ordinary cases are in `test_shared_mounts.py`. `known/caching_mount_hides_input.py` passes in its three variants; its rclone control would now need `--include`. `test_long_attribute_timeout_hides_no_change_of_a_named_file`, marked `large`, got `all_sorted` on 46b7c4b. `test_cache_beneath_another_mount_hides_no_file` is the expected failure.

## What closed it

The two histories above remain indistinguishable. The only default that covers them refuses every stacked or unnamed FUSE mount, and then every user of those passes `--include` without having checked anything. The manual requires a checksum file, whose files are opened by name, and which no directory cache answers. With `--require-checksums`, a hidden checksum file fails the job too. A dataset also sorts the file at a later `sync`. The test is `test_checksum_file_shows_a_file_that_a_cache_beneath_another_mount_hides`.

## Independent review

By a model that did not write the above. It considered refusing an overlay whenever the host has a caching mount. That leaves a daemon of the plain type `fuse` with its own cache, and an unrelated sshfs mount makes the histories equal again. The declaration was stated too widely: a checksum file beside each file is hidden together with that file, also with `--require-checksums`. The manual now asks for one checksum file of the whole delivery, as the test has. Verdict: the requirement stands.
