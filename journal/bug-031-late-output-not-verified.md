# Bug 31: a night is called complete although its late output is damaged

State: continued

What release 2.0 left of it is [bug 565](bug-565-sync-misses-flipped-bit-outside-its-sample.md).

Found by the model tester "operator" (find 7), on 2b3457f.

## Symptom

With a flipped bit or a missing range in `-late-1`, the repeated command exited 0, and `read` of the night failed.

## Cause

Only the command that wrote a late output verified it, and the script ignored the errors of `ranges`.

## Fix

A command verifies all outputs of its night, and all late outputs of the window. The other nights' first outputs get the check of `ranges`, for missing and wrongly sized files. Reading those as well would quadruple each night's verification.

The model tester "nights" found that the first version, with `VERIFY=full`, failed a night whose sorted late file had been renamed. Earlier late outputs are now verified without their input, which the check for late files compares.

## Cost

A late output is read by up to four nights' commands instead of one.

## Tests

In `tests/integration/test_nightly_window.py`: `test_damaged_late_output_fails_each_command_of_its_window` got exit status 0 before the fix. The original script passes. `test_full_verification_accepts_a_renamed_late_file` failed on the first version.

## Release 2.0

The script and its verification are gone: a sync lists every night, and reading them all each night is too costly. The commit reads a new output, and a command checks the sizes of its own night's files. The original script, adapted, gets status 1 for a deleted range and 0 for a flipped bit. `test_damaged_output_is_reported_and_can_be_sorted_again` asserts that the next night exits with 0, and that `verify` names the file.

## A check at a bounded cost

Each sync checks the manifest and the file sizes of every live output of its partitions, with one listing for each, and reads `--verify-bytes` (256 MiB) of their records from a random position. Damage is exit status 1 and a `damaged` entry with its position, which later syncs read again. Without the entry, the next night would exit with 0 again. A stored rotation was rejected: an idle sync would have to append to the log.

A flipped bit elsewhere changes no size, time or ETag, so only a read of everything finds it at once: 15 TB each night for a month of the main job. No read returns it, since each block has a checksum. The manual therefore says what exit status 0 covers, and that `rangesort verify` reads everything. See `test_damaged_output_is_reported_and_can_be_sorted_again` and `test_damage_in_a_verified_share_is_reported_until_it_is_repaired`.

With clang `-O2` on tmpfs, on 8 cores of a busy machine, an idle sync of three outputs of 400 MB took 0.02 to 0.03 s with `--verify-bytes 0`, and 0.23 to 0.31 s and 30 MiB with the default, raw or zstd, in three alternating runs each. `bench/dataset_sync.py` with 31 partitions of 10,000 files gave a median of 1.94 s, at worst 2.17 s. S3 was not timed.

## Independent review

By a model that did not write the above. It considered comparing each file's version with that of the commit. That finds an overwrite but no decay, and would report every restored or copied dataset. A store's own checksum is computed at the upload, so it proves nothing later. Verdict: the requirement stands.
