# Bug 58: a compressed file that lacks whole trailing members or frames is accepted

State: partly fixed

Known issue: A gzip or zstd file that is cut exactly between two members or frames is itself a valid file, and is sorted without the lost records; corruption can pass in a zstd frame without a checksum. Pass `--expect-records`, or compress with `bgzip` or as one frame with a checksum.

Known from the journal (K5), and reproduced by a model on 2b3457f.

## Symptom

A gzip or zstd file that was cut between two members gave exit status 0 without the later records. So did a `pzstd` file that was cut after the header of a frame, and a changed byte in a zstd frame without a checksum.

## Cause

Each member or frame is a complete stream, and neither format counts them.

## Fix

`pzstd` announces each frame in a skippable one. A file that starts with such a header and ends with one is now truncated, like a `bgzip` file without its last member.

The rest has no fix in a reader. The file that lacks its last member equals, byte for byte, the complete file of the first part, which must be sorted. The corrupt frame equals the intact frame of other records. A seekable file that is cut between frames has lost its table, the only sign of that format. Refusing every frame without a checksum was rejected, since the zstd libraries write none by default.

## Cost

None.

## Tests

`test_pzstd_file_that_ends_after_a_header_is_truncated` got exit status 0 on 1.2; `test_other_file_may_end_with_a_skippable_frame` is the ordinary case. The expected failures in `tests/known_bugs/test_known_undetectable_input.py` assert both equalities.
