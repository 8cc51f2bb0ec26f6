# Bug 790: stream cut between frames is accepted

State: open

Class: wrong answer

Cause: Truncated files

Known issue: A gzip or zstd file that is cut between members or frames or has lost its seek table, or a damaged frame without a checksum, is sorted with status 0.

It is what release 2.0 left of [bug 58](bug-058-missing-trailing-frames.md), as a model tester's review of the journal found.

## Why it stays open

A file that is cut after a member or frame equals, byte for byte, the complete file of the earlier ones. A damaged frame without a checksum equals an intact frame of other records; `tests/integration/test_input_requirements.py` asserts that equality.

A model reviewer proposed two partial defaults, which use the neighbours. Neither was built:

- Refusing a zstd file without a seek table if others in its directory have one. A directory that depots fill with different programs is ordinary, one seekable file would refuse all others, and each listing would read the end of every file. A delivery of one file is not covered.
- Refusing a file that a checksum file does not list, if it lists the neighbours. That is every late file of a delivery with a `SHA256SUMS`, and every depot that sends no sidecar. `--require-checksums` is that rule, for those who can meet it.

## Independent review

It holds: both pairs are equal byte for byte. Left to try, for a lost seek table only: compare with the earlier deliveries under the same name in a dataset.
