# Corrections that meet other changes

A model tester ran 60 seeded sequences of 14 steps on three nights with three names each: new, copied, grown, swapped, reverted, emptied, renamed and deleted files, with corrections, withdrawals, expiry and rebuilds. Its oracle did not model the classification. It required that no record repeats, that none leaves without a declaration, that status 0 means that all present content is in the dataset, that a second sync changes nothing, and that the printed next step leads to status 0. No sequence gave wrong records. Nine ended in a state that the next step did not leave, from three causes.

| Cause | Rule now | Rejected |
|---|---|---|
| A rebuild ranked every row of the superseded tables. A file that had been empty took its row's position, ahead of the kept sources, and the claim failed on each repeat. | Only sources with records have a rank, from the list that the claim checks. | |
| In a rotation, a kept source is only in a changed file, which the job cannot recognize before it has read it. | The plan names such files in `Transaction.moved_sources`. The claim still checks the content. | Recording the alias first, which leaves the file's old content without a URL and without a retraction |
| A grown copy of another partition's source was `changed`, although no correction could retract that source. | It is `overlapping`, whose next step works. A source of an expired partition never blocks a correction. | |

One sequence remains refused: two corrections whose new contents overlap each other. Of 90 further seeds, three repeated records, each between two files that shared exactly half of the smaller one, which is the limit of the overlap rule. Three were refused because a source's last copy in another partition was gone, changed or not recorded yet.

Single experiments led to these rules:

- A `--file` or `--partition` that is one name and matches another is refused, as an input URL with `*` is. Preferring the name needs a second pass over all tables.
- A URL with different sources in several partitions is withdrawn only with `--partition`. Before, one night's `inbox/a.dat` took those of all nights.
- A reader compares sources whenever the selected partitions did not share theirs. Before, two series with one key returned each file twice, even with `--strict`.
- A file in a recorded input that the command no longer names is the same file as the one with its relative path in another input. Before, the stale file of a copied input kept corrected content alive. Dropping the former input was rejected, since a late file there would be lost silently.
- `--require-checksums` does not apply to the kept sources of a rebuild, whose content the claim checks.
- A partition that expires unsorted records the URLs of its files in a table. Making them all pending would put a night's digests into every checkpoint. The table is none of the partition's source tables, because those decide its series.

A copy that an overlapping correction has covered stays skipped after any later correction. That was judged right: its content was declared wrong, and a second correction does not make it right again.

A further 51 runs paused a correction or a withdrawal before the claim, after the renewal and before the commit, beside a copy in another night, an abort, an expiry, a takeover, a revert, `cancel`, and a lost or restored state. Those, and a root that was read-only or full at nine sizes, showed no wrong version.

## Exact rules for aliases

As of release 2.0; from `docs/datasets.md`.

If a replaced file has an alias that is still listed, or one in another partition, the old content stays, unless the new content overlaps it. If that alias is in another partition and is replaced too, and the old content needs a rebuild, one version removes it, and a later one adds the new. An alias whose new content overlaps another partition's unchanged file is pending as `overlapping`.

A rebuild of a deleted output keeps its name, and takes corrected files.

- `withdraw --file URL... [--partition GLOB] [--dry-run]`: Removes these files' records, also if the files are gone, and names their copies. A URL that several partitions have sorted needs `--partition`. Runs its jobs as `sync` does, one version for each partition. If another file of those outputs has changed, add `--changed-files replace`.
