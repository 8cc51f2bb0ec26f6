# Bug 779: text runs store key twice

State: fixed

Found in release 2.0 by the model tester "scale".

## Symptom

A night of 410 GB of CSV, which is 113 GB as gzip, had 233 GB of runs.

## Cause

A row has a header, the normalized key, the record and a source. The field codec needs a fixed width, which left LZ4. A holder also decompressed a whole block to find a cut in it, and compressed each part that it sent again.

## Fix

The [row codec](row-codec.md) pads the fields of a block to fixed widths for the field codec, and stores rules for the keys instead of the keys. A sample of that night takes 0.19 of its text instead of 0.51.

Runs that stay in the memory of one machine, with scratch of twice their size, are still not compressed at all, which is faster there.

## Cost

Format: run blocks have a fourth codec. Scratch runs of 2.0 stay readable. Each run that is being written takes about 100 KiB more heap.

## Tests

`RowCodecTest` in `src/run/row_codec_test.cc`, and `test_runs_store_fields_without_their_keys` and `test_compressed_runs_store_a_random_key_once` in `tests/integration/test_text_formats.py`.
