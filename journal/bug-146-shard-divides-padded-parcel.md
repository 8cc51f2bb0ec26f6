# Bug 146: a shard divides a parcel whose id is padded with spaces and with NUL bytes

State: fixed

Found by the model tester "connectors" (find 6), on 2b3457f.

## Symptom

`--key` and `text` columns showed one parcel, whose scans were in two shards.

## Cause

Boundaries compared the first field's raw bytes.

## Fix

In both readers, a boundary at a text with the padding that sorts last moves back to the same text with the other padding. That also holds if only a late output has that padding.

It stays if another value lies between the two, which takes a control byte in an id. Moving it regardless would put boundaries out of order and repeat records. Stripping both paddings from any value was rejected too: a binary counter after a text prefix starts with NUL bytes, so all ids would be one parcel.

The sort order is unchanged: the parcel's scans are in time order within each padding.

The model tester "readers" (find 7) showed that a blank id was exempt. It is now a text like any other.

The model tester "clients2" (find 10, on e733443) divided an id that has spaces and then a NUL byte, as `snprintf` writes it. A boundary now steps back over every mixture of the two paddings. `test_shard_does_not_divide_a_parcel_with_spaces_and_then_nul_bytes` failed before.

The model tester "clients3" (find 5, on 6491d93) showed that `--key` missed such an id, and that `examples/total_scans.py` wrote a row for each padding. Each padding byte is now a part of the key pattern, with two alternatives, and the example removes final spaces from a text id. Removing any mixture there failed an existing test, whose ids end with a binary counter. The model tester "paths3" (find 8) added ids with punctuation, and one NUL byte before the spaces. `test_key_matches_every_mixture_of_paddings` and `test_example_writes_one_row_for_a_parcel_with_several_paddings` failed before.

The model tester "clients5" (find 10, on 46b7c4b) showed that a Python lookup searched for each padding byte, and took 5 to 30 times as long as in 1.2. Padding that the first and last candidate share is now skipped. `test_python_lookup_does_not_search_for_each_padding_byte` counted 5,310 probes before, and allows 200. Its script and its key fuzzer pass.

## Cost

For a `bytes` field, one key read for each boundary, and two or three more searches in each output, mostly in cached blocks. A short key takes four searches for each padding byte, among the records that have matched so far.

## Tests

In `tests/integration/test_read_shards.py`: `test_shard_does_not_divide_a_parcel_with_two_paddings`, in which 1.2 divided parcels, and `test_value_between_two_paddings_is_in_one_shard`. The original script passes.

`test_shard_does_not_divide_a_blank_id_with_two_paddings` failed before that change. Its script passes.
