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

The figures on an idle machine are in `measurements-1.1.md`. Through a pipe to `cat`, `read` is
limited by the pipe: 1.8 GB/s of raw records, and 0.95 GB/s as CSV, even with a pipe of 1 MiB.
`vmsplice` was not tried, because a buffer could then not be reused until the consumer has read it.

## Many outputs

A day of hourly outputs has every parcel in each of them. The sequences then have one record, and
each costs an exponential search and an insertion into the queue. A lookup opened and searched the
outputs one after another.

960 MB in tmpfs, each record in one of 24 outputs at random. Medians of 3 to 21 alternating runs on a
machine with a load average of 25 to 65, so the CPU times and request counts mean more than the wall
times. On S3 (MinIO), a proxy delayed each request by 20 ms.

| Read | Release 1.1 | Now | One output |
|---|---|---|---|
| All records: user CPU s; system CPU s | 2.16; 0.41 | 0.81; 0.41 | 0.06; 0.38 |
| One parcel: wall ms; CPU ms | 124; 133 | 85; 151 | 10; 10 |
| One parcel on S3: wall s; requests | 5.9; 347 | 0.69; 296 | 0.24; 13 |
| One shard of 5,000 on S3: wall s; requests | 6.0; 355 | 0.83; 306 | |

- The reducers' loser tree merges the records one by one. I first replaced the sequence merge with it
  entirely, which deleted 85 lines. One large output with a late one of 1 MB then took 0.32 s of user
  CPU instead of 0.08. So the sequence merge stays where one stream has 90% of the records. That
  threshold is estimated from the costs above, not measured.
- Manifests, input lists, searches and first reads now run for 32 outputs at once. That gives the
  wall time on S3.
- From eight outputs, a search is binary instead of 4-way. That gives the smaller request count.
- A lookup's CPU time did not fall: each output still costs about seven checked blocks of 256 KiB. Only
  an index of the blocks' first keys would change that, and it would be another stored format.
- The Python reader is unchanged: 3.1 against 1.0 CPU s for all records, with whole parcels in one output.

## Short values

`--key` tried both paddings, but the bounds and `--prefix` padded with NUL bytes only, so
`--from ID,100 --to ID,200` found nothing among ids padded with spaces. One function now divides an
interval into the records before, equal to and after a pattern, and each condition selects some of
those. Taking the lower padding for `--from` and the higher for `--to` would have been shorter, and
wrong: it returns every earlier scan of the id with spaces.

## Arrow's threads at exit

DuckDB scans a Python reader through `pyarrow.dataset`, whose threads read ahead after a `LIMIT` has
ended the query. The process aborted at exit in 3 of 3 runs. Offering `__arrow_c_stream__` instead
aborted too, because DuckDB wraps it in the same scanner. A bare capsule did not abort, but can be
scanned only once. An exit handler now fails further reads and waits for the running one: 0 of 40 runs
aborted.
