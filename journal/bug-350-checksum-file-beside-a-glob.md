# Bug 350: a checksum file of another name beside a glob is not applied

State: fixed

Found by the model that reviewed the [checksum files](checksum-files.md).

## Symptom

With `--input 'in/scans-*.dat'`, a cut file that `in/delivery.md5` or `in/scans.md5` lists was published with status 0. So was one that `in/depot/SHA256SUMS` lists, with `in/*/scans/*.dat`.

## Cause

The search took only names like `SHA256SUMS` and those with the glob's prefix, and passed over a directory in which the glob has a literal component.

## Fix

Every checksum file counts, in each directory that a glob passes or that has a named file. One that is not in the input and lists no input file is not recorded. An invalid one is a bad file, since its invalid line may be meant for the input.

`NAME.md5` is not read if `NAME` exists and the input cannot select it. Otherwise a directory with a sidecar for each file would be read whole for each night. The others are read in batches of 32 MiB, so that a year of deliveries is not in memory at once.

S3 cannot list by suffix, so the search lists the directory:

| Option | Verdict |
|---|---|
| All keys | A flat directory of 50,000 files a night has 18,000 pages after a year. They are read in succession, by each listing of each partition. |
| Refuse a large directory | It refuses valid input that release 1.3 sorted. |
| Skip numbered series with `start-after` | It misses `scans-2027-03-01.md5` among `scans-2027-03-01-*.dat`. |
| All keys, until 20,000 lack the glob's prefix | Chosen at first, with a notice. Beyond that, a checksum file of another name was missed, and a cut file published. |
| **All keys, once for each `sync`** | Chosen. Its other partitions list only their prefix, and reuse the checksum files that are no sidecars. If a policy forbids the listing, the former prefixes are listed. |

## What remains

Where a policy forbids the listing, a checksum file of another name can be missed; `--require-checksums` refuses the files without it. The directory above an input directory is not searched.

## Cost

On S3, one request for a small directory instead of six, and one for each 1,000 names of a large one, in succession, with up to 20 bytes of memory for each name. A job lists its input about three times, so a flat directory of a million names adds 3,000 requests. On POSIX the directory was read before.

## Tests

`test_checksum_files_apply_to_globs_and_named_files` and `test_checksum_file_applies_in_every_directory_that_a_glob_passes` had status 0 before. `test_glob_lists_only_the_keys_that_can_match` forbade the new listing. It now checks that no key below another subdirectory is listed, and `test_sync_searches_a_large_directory_once_for_all_partitions` bounds the listings. `test_checksum_file_of_any_name_is_found_among_many_other_names` replaces a test of the limit of 20,000.
