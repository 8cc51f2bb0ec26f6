# Bug 602: Hadoop and object checksums are skipped

State: open

Class: wrong answer

Cause: Search for checksum files

Known issue: The checksums in an S3 object's metadata are not verified, so an object that differs from them is sorted.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## What is fixed

Hadoop's `.NAME.crc` is a checksum file of `NAME`. The listing reduces it to the size of its chunks and a hash of its CRCs, and the map computes the same from the file's bytes, so the seal, a sync and `verify` treat it like any other hash. The input list has it as `hadoop_crc`. `--exclude '.*.crc'` skips an outdated one.

Each listing reads those files, which have 0.8% of the input's size. The test is `test_checksum_file_of_hadoop_is_applied` in `tests/integration/test_input_checksums.py`; it writes the format itself, and no Hadoop was run.

## What remains

A listing of S3 has no metadata, so those checksums need one more request for each object in each listing. That was not built. The store has verified `x-amz-checksum-*` against the bytes that it received, so those show only later damage inside the store. User metadata such as rclone's `md5chksum` could show a wrong upload.

## Later attempt

It was examined and not built. A map's GET returns the metadata without a further request, but the expected hashes come from the listing, and the split ids and the seal depend on them. Hashes that a map discovers would need a path through the storage interface and the map's report.
