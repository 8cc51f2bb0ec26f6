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
| **All keys, until 20,000 lack the glob's prefix** | Chosen. Beyond that, or if a policy forbids the listing, the former prefixes are listed too. |

## What remains

In such a large directory on S3, a checksum file of another name can be missed. A notice says so, and the manual requires it in `--input`; `--require-checksums` refuses the files without it. The directory above an input directory is not searched.

## Cost

On S3, one request for a small directory instead of six, and up to 21 more for a large one. On POSIX the directory was read before.

## Tests

`test_checksum_files_apply_to_globs_and_named_files` and `test_checksum_file_applies_in_every_directory_that_a_glob_passes` had status 0 before. `test_glob_lists_only_the_keys_that_can_match` forbade the new listing. It now checks that no key below another subdirectory is listed, and `test_endless_or_forbidden_directory_is_searched_for_usual_checksum_files` bounds the pages.
