# Merged reads and typed rows

**Problem.** Adding a few late files meant sorting the whole output again, and analysts needed
another tool to decode the payload. `read --format csv` ran at 0.6 GB/s, because it formatted one
4 MiB chunk at a time with new threads, and built a string for each field.

## Shards

Taking shard I of each output would put one parcel into two shards. A boundary is instead the change
of the first key field nearest to a rank in the merged order. The search picks a pivot in the largest
remaining interval, in proportion to the rank, and counts the records below it in every output. For
one output the first pivot is exact. The result does not depend on the pivots, so shards equal those
of one sort of all records, which is what the tests compare with.

`--key` with a short value selects one interval for each padding. These are merged like further
outputs, so shards and order need no special case.

## Merging

The usual case is one large output and a small one. A merge by single records would compare and copy
all of the large one. `read` finds the length of each sequence by exponential search and passes on
long ones without copying; short ones are copied together, because each chunk costs a write.

Python cannot afford a loop over records. It sorts the normalized keys of similar-sized parts with
NumPy, and inserts few records by a binary search that runs for all of them at once. The first
version concatenated the pieces before it built Arrow batches: 0.79 GB/s merged against 1.09 single,
on a shared machine. Copying the fields straight from the pieces gave 1.02 against 1.28.
`read_arrays` still concatenates, and runs at 1.4 against 3.4 GB/s; yielding each piece would move
that cost to the caller's loop.

## Rows

Batches of 2 MiB are formatted on their own threads while earlier ones are written. Each cell is
written through a pointer into a reused buffer, after one table lookup per byte shows whether it
needs quotes or escapes.

`read_batches` copies each field with NumPy, 512 KiB of records at a time so that they stay in the
cache. A text column is a string array with fixed offsets, which Arrow trims. UTF-8 is validated only
if a byte is above 127, and the trim is skipped if no value ends in padding. Copying and trimming each
take about a third of the time.

A `bytes` field is `fixed_size_binary` in Arrow, not a string, because one schema must fit all
records. A column of the same name makes a key field text.

The figures on an idle machine are in `docs/performance.md`. Through a pipe to `cat`, `read` is
limited by the pipe: 1.8 GB/s of raw records, and 0.95 GB/s as CSV, even with a pipe of 1 MiB.
`vmsplice` was not tried, because a buffer could then not be reused until the consumer has read it.
