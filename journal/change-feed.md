# The change feed, tags and key lists

## What a change is

Billing needs what differs between the version that it has invoiced and the newest one.

| Definition | A correction of one record in a file of 500 | Verdict |
|---|---|---|
| The added and the retracted sources | 500 deletions and 500 insertions | A rebuilt output has no column for its old sources, so the result would depend on how the dataset stores a correction. |
| The difference of the two multisets of records | One deletion and one insertion | Chosen. A rebuild, a retraction and a compaction give the same feed. |

The feed is always computed by a merge of two ordinary reads, in which equal records cancel (`output/record_difference.cc`). The log only decides what need not be read, by one rule (`dataset/change_plan.cc`): both reads omit a source that has an index in a column and is live in both versions, and an output without a column that both versions have. Leaving the same records out of both sides cannot change a difference, so the rule needs no case for adopted, rebuilt or compacted outputs. The first plan had a filtered path and a fallback, and a decision between them for each partition.

A feed so reads the new outputs, and the outputs that hold a retracted source. It reads such an output whole, because a file's records are spread over all its keys: a correction in a night of 40 TB costs the feed a read of that night, which shards divide. Keeping the old bytes of each corrected file would avoid that, but depots overwrite them.

Records of one key may be in any order in two outputs. Both cursors advance together, and only records without a partner so far are held, so equal orders need no memory. Beyond 128 MiB the held records are emitted. The feed is then still right in sum, but no longer minimal. The limit is a constant because `--changes insert` and `--changes delete` are two processes that must cancel the same records. A refusal was rejected: it would stop billing for good.

A feed from a vacuumed version fails even if it would need none of the deleted outputs. Otherwise it would work until the first correction, and nobody would learn to keep a tag.

## Shards

The bounds of a shard come from each partition's first output, so they move with each new night and each compaction. A feed takes those of `--as-of`, as every read does. That is not enough for a consumer that keeps its state by shard, so `--shard-version` names the version that decides. The bounds are found as key values in that version's outputs, and then applied like `--from` and `--to`.

## Tags

The log's rules refuse a tag on a version with a released output, and the release of an output of a tagged version. Whichever entry is first wins, so a tag and a vacuum need no lock. `test_dataset_tags.py` pauses each before its entry.

## Key lists

One stream for each key would read a block once for each of its keys, and hold a read-ahead for each. Instead the sorted list is bisected. A part with at least one key for each block is read whole and filtered, and each output has one stream over its parts. Keys are looked up in 32 slices at once, since a search is a chain of round trips.

3 GB of scan events in zstd, 2.5 million parcels, on tmpfs; single runs on a machine with a load of 40 to 70:

| Keys | Wall s | CPU s |
|---|---|---|
| 1 (`key=`) | 0.025 | 0.01 |
| 1,000 | 0.58 | 2.2 |
| 10,000 | 2.1 | 6.2 |
| 1,000,000 | 9.8 | 13.8 |
| No list | 1.6 | 4.2 |

The filter runs on one thread, which bounds the last list. Since that measurement it skips its hash table if no key is padded.

## Seeks in `open_table`

DuckDB passes its filter as an Arrow expression, which has no accessors.

| Option | Problem |
|---|---|
| Parse `str(expression)` | It shortens the values of `IN`, and a mistake would drop rows. |
| `get_partition_keys` | Only equalities |
| Substrait | Needs a protobuf parser, and extension types for unsigned integers |
| Cut the key's values at the expression's literals, and let Arrow's partition pruning say which parts can match | Chosen. The literals come from the pickled form, but wrong ones could only make the seek wider. |

A text column drops padding and escapes invalid UTF-8, so its order is not its field's. Bounds therefore use only a literal's leading characters from `!` to `Z`. An identifier in lower case gets seeks for `=` and `IN`, but not for a range.

With DuckDB 1.5.1 on the output above, in single runs:

| Condition on `parcel_id` | Seconds |
|---|---|
| An equality that DuckDB cannot pass on, which costs what every condition did | 4.5 |
| `=` | 0.038 |
| `IN` with 20 values | 0.083 |
| `BETWEEN`, `LIKE 'prefix%'` | 0.035 |
