# Bug 784: downgrade to 1.0 deletes checksum files

State: fixed

Class: loss

It is what release 2.0 left of [bug 40](bug-040-downgrade-deletes-checksums.md), as a model tester's review of the journal found.

## Symptom

After a downgrade to 1.0 without the deny policy, a repeated command deleted a published S3 output's checksum files, and `read` failed.

## Cause

Release 1.0 deletes the keys that it does not know, and a reader required those files, although the ranges determine them.

## Fix

If the checksum file of an output of fixed width is absent, a reader computes the checksums of each range before it returns a record of it. The manifest's block digest proves them. Release 1.0 still deletes the files, and `verify` still reports that. It refuses the manifests of text, whose checksum files also have the block index.

## Cost

Such a range is read twice, and once in full even for one key.

## Tests

- `test_output_stays_readable_after_release_1_0_has_deleted_its_checksums` in `tests/integration/test_downgrade.py`, with the program of release 1.0
- `tests/integration/test_read_corruption.py` damages a range whose checksum file is absent, and gets no record.
