# Export and compaction

Both are ordinary jobs whose input URLs are pinned to one version of the dataset. A correction that is committed meanwhile therefore changes nothing in the job. An export keeps its version, and a compaction's output inherits the retraction from the log.

- **Reducers omit retracted records**, by the [source column](source-column.md) of each [external run](external-runs.md). Ordinals count stored records. Live counts would need the whole column before the first cut. So balance includes retracted records, and a range without live records is left out.
- **The input list refers to the source tables.** A month can have more files than a list holds, and the log already shows that they are distinct. Jobs and readers load the tables only to compare the merge with something else. The first version did so only in jobs, and a model tester read a month and one of its nights together with exit status 0.
- **`sync` merges late outputs by size tiers**: the last eight or more, of which the first is no larger than the rest together. The partition's first output stays, because it decides the shards. `sync` waits for that merge, so it has at most 10 million records or a tenth of the partition. Only a new output causes an attempt, since each failure adds two log entries.
- **Local compactions have their own work directory.** With that of `sync`, a correction waited for them.
