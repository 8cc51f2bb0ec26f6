# Bug 23: a stalled, preallocated upload is published with its zeros

State: continued

What release 2.0 left of it is [bug 630](bug-630-upload-gap-is-sorted-on-fuse.md) and [bug 724](bug-724-complete-sparse-file-is-refused.md) and [bug 791](bug-791-last-record-of-stalled-upload-has-zeros.md).

Known from the journal (K4), and reproduced by a model on 2b3457f.

## Symptom

A writer called `posix_fallocate`, wrote half of its records and stalled. The nightly command exited with status 0, and its output had 10,000 records of zeros.

## Cause

A file of whole records whose version does not change counted as complete.

## Fix

When the records of a raw POSIX file contain a page of zeros, the framing check asks for the file's extents (`FS_IOC_FIEMAP`). An unwritten extent before the end of the file makes it a bad file. `--include` accepts it. The call needs only read access, does not disturb the writer, and also finds the file of a writer that has died.

tmpfs has no extents, but reports a reserved page as a hole while it counts it as allocated. There, a file with a hole and at least its size in blocks is refused. That rule was not tried on NFS 4.2 or FUSE, where the blocks of a sparse file may include metadata or parity.

Rejected:

- `SEEK_HOLE`. Sparse copies and compressing file systems store written zero records as holes, and an unwritten extent counts as data once it is cached. A file that was sized with `ftruncate` has the bytes and extents of a complete sparse copy, so that case stays open.
- A read lease. It needs the file's owner or `CAP_LEASE`, which the packaged services lack for uploads, and misses remote and dead writers. It would refuse a complete file that is merely open, and block an uploader while a worker is paused.

The model tester "writers" found three gaps:

- With a header, a wholly unwritten file of one page was sorted. That is fixed, with `test_unwritten_upload_of_one_page_with_a_header_is_refused`.
- A store through a mapping makes a whole large folio written, so a gap of up to 2 MiB has no unwritten extent. That stays open, without a test of its own: like the rest of one block, it has the bytes and extents of written zeros.
- XFS allocates beyond the end of a growing file, so a writer that seeks over zeros leaves an unwritten extent in a complete file, which 1.2 sorted. Its extents equal those of a stalled upload in segments, but only `fallocate` sets the inode's flag `FS_XFLAG_PREALLOC`. On XFS the refusal now needs that flag. An overlay does not show that XFS is beneath it, so by reading, a sparse copy there still needs `--include`.

The model tester "input3" (find 6) showed that on tmpfs with `huge=always` the unwritten rest of a 2 MiB page is not a hole. Like the rest of a block, it cannot be told from written zeros.

### What has no fix

| Unfinished upload (must be refused) | Complete file (must be sorted) | What a reader sees of both |
|---|---|---|
| `ftruncate` to twice the size of its first half | `cp --sparse` of that half and as many zeros | The half, and a hole |
| `fallocate`, and a write that ends inside the last block | The same bytes, with the zeros written | Only written extents |
| `fallocate` on NFS, FUSE or ZFS | The same bytes, with the zeros written | No extents at all |

`test_upload_without_unwritten_extents_is_refused` has the first file, and the case `sparse` of `test_zero_records_of_an_open_complete_file_are_sorted` its counterpart. Both are open for writing.

## Cost

One byte is compared for each 4 KiB of input, and more while they are zeros. A split's part of a file that has a page of zeros costs one `open`, the writeback of that file, and one `ioctl` for each 128 extents (one more on XFS). A complete file whose writer preallocated it and skipped its zero blocks now needs `--include`.

## Tests

In `tests/integration/test_unfinished_writes.py`, `test_preallocated_upload_is_refused_until_it_is_complete` and `test_upload_of_another_owner_is_refused_without_capabilities` got exit status 0 on 1.2, and `test_preallocated_upload_can_be_omitted_or_accepted` omitted nothing. `test_zero_records_of_an_open_complete_file_are_sorted` has the ordinary cases: holes, written zeros that are not yet on disk, space reserved beyond the end, FUSE and a read-only mount. `test_only_the_reserved_zeros_of_a_file_on_tmpfs_are_refused` got exit status 0 before the rule for tmpfs. `tests/integration/test_unfinished_writes.py` needs root for its loop device; its sparse copy was refused before the flag was read. Only ext4, XFS and tmpfs were tested. The original script and that of the sparse copies pass. `test_upload_without_unwritten_extents_is_refused` is the expected failure.

The model tester "input5" showed two remainders on XFS, for which no fix was attempted. An upload that is written out of order without `fallocate` equals a sparse copy, and is sorted with its gap, as in 1.2 and on ext4; before the rule for sparse copies, XFS's speculative allocation refused it by chance (find 4). On overlayfs, `fstatfs` hides XFS, so a sparse copy is still refused (find 3). Neither has an expected failure of its own.

## What closed it

A safe default covers most of it: a hole now counts like an unwritten extent, so an upload that was sized with `ftruncate` or is written out of order is a bad file. The complete sparse copy with the same bytes is refused too, and needs `--include` or a checksum file. That removed the rules for tmpfs and XFS.

Two situations remain indistinguishable: an upload that lacks only the rest of one block, or is on a file system that reports no holes, and a complete file in which those zeros were written. Refusing every record of zeros was rejected: it would refuse filler on every file system, and still miss the rest of a last record. The manual requires a rename or a checksum file. The tests are `test_sparse_file_is_refused_unless_a_checksum_file_lists_it`, which gets status 0 on 1.3, and `test_checksum_file_shows_an_upload_that_lacks_the_rest_of_a_block`.

## Independent review

By a model that did not write the above. It refuted part of the claim. On NFS, SMB, Ceph and FUSE, the usual places of uploads, a stalled preallocated file shows no hole, but nearly always ends with zeros. A raw file there whose last 4 KiB are zeros is now a bad file (`test_final_zeros_are_refused_where_the_file_system_hides_holes`, status 0 before; run on FUSE only). Filler elsewhere in a file is still sorted.

The rule for holes was too wide. `cp --sparse=always` makes a hole of a last block that holds only the NUL padding of the last record, which by calculation is 1% of files with 40 bytes of padding. That hole is now accepted if another record of the file's start has as much padding (`test_final_hole_is_accepted_only_within_the_padding_of_a_record`). Other holes need 4 KiB of zeros: 41 empty records of 100 bytes, or records with a page of padding. Their refusal stays, since a missing segment looks the same.

Verdict: the requirement stands for the rest of a block, for the padding of the last record, and for a gap before the end where holes are hidden.
