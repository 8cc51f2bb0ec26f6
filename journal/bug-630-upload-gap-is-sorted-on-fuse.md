# Bug 630: upload gap is sorted on FUSE

State: fixed

Class: wrong answer

It is what release 2.0 left of [bug 23](bug-023-preallocated-upload.md), as a model tester's review of the journal found.

## Symptom

An upload with an unwritten middle segment was refused locally, and sorted with 1,024 records of zeros through bindfs.

## Cause

Where the file system reports no holes, only the last 4 KiB were examined.

## Fix

There, every aligned page of zeros counts as a hole, unless it is padding: the zeros must reach through a whole record, or be the last page and exceed the padding of the first records. On every POSIX file system, a file is also bad if its last page ends with a whole record of zeros, at least 32 bytes, and its start has no such filler. `--include` and a checksum file accept both.

## Cost

False refusals, all with that override: 4 KiB of written zero records on NFS, SMB, Ceph or FUSE, and a file whose only zero record is a final sentinel. Among about 900 tests of input, one had the first and one the second. Only FUSE was run.

## Tests

The script, and in `tests/integration/test_unfinished_writes.py`, `test_zero_pages_are_refused_where_the_file_system_hides_holes`, `test_pages_of_padding_are_sorted_where_the_file_system_hides_holes` and `test_upload_that_lacks_the_records_of_its_last_page_is_refused`.
