# Finding a key, and shards, in a sorted output

**Problem.** Billing looks up single parcels, and divides an output among processes without dividing
a parcel. Range files hold raw records only, so they have no index.

**Options.**

| Option | Dependent reads in a 1 GB file of 100-byte records | Verdict |
|---|---|---|
| An index file for each range | 2 | Not built: one more stored format to commit and verify |
| Binary search | 24 | Used by the Python reader, where it is three lines |
| 8-way search with concurrent reads, then one read of at most 128 KiB | 6 | Used by `read` |

The read counts are computed; the options were not timed against each other. The keys that a search
reads are remembered, so the upper bound of a parcel usually costs no further read.

A shard boundary is the equal division by record count, moved to the nearest change of the first key
field. Each process computes its two boundaries alone, and neighbors agree because the function is
deterministic. Assigning whole files to shards would limit the shard count to the file count, and
would have to join the files that a hot parcel spans. The cost of our choice: a file that two shards
share is read in full by neither, so neither checks its checksum.

**With block checksums** (`block-checksums.md`), a probe reads and checks a whole 256 KiB block
instead of one record, and shared files are checked too. `read` now searches 4-way: in a 300 MB file
that is 5 rounds and 4 MB, where 8-way would be 4 rounds and 7 MB (computed). Probing unchecked
records and checking only the final block would also be correct and read less, but a damaged probe
would then need its own error path.

In 20 GB with evicted files, three series of 40 lookups by `read --key` had medians of 11 to 14 ms
and maxima of 28, 71 and 71 ms. Python had medians of 6 to 9 ms and maxima of 132 to 477 ms. I
attributed the maxima to the virtual disk. A control does not support that. In four later series of
40, on `1d7a5c1`, random reads without rangesort never took over 2.7 ms. One series of `read --key`
reached 47 ms, and 42 ms when repeated from the page cache; one of Python reached 412 ms, and 328 ms
repeated. The other series stayed under 15 ms. The control runs after the lookups, not between
them, so it can miss a short stall of the whole machine. In `bench/commands.py`, both 1.0 and
`1d7a5c1` had a lookup of over 150 ms. The cause is not known.

**Measurements** before block checksums. 4 GB of scan events in 4 ranges. One run each, on 32 cores with a load average of
about 50 from other work, so they show only the order of magnitude.

| Operation | Wall time | CPU time |
|---|---|---|
| 4 `dd` streams with direct I/O: write; read | 3.4 s; 3.3 s | |
| `generate` | 1.9 s | 2.9 s |
| `verify` (reads 8 GB) | 3.8 s | 13.2 s, of which 10.9 s in the kernel |
| `read`, after `verify`: to `/dev/null`; through a pipe | 0.8 s; 2.4 s | 3.4 s; 4.0 s |
| `read --format csv` | 6.9 s | 16.1 s |
| `read --prefix` of one parcel, files evicted from the page cache (3 runs) | 34 to 41 ms | 20 to 30 ms |
| `examples/total_scans.py --shards 4` | 5.2 s | 12.7 s |
