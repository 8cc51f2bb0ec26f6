# Deduplication

## Problem

Users want the latest scan of each parcel, or a file without replayed records. `--unique` and `--duplicate-records`
must keep every guarantee, but the commit's proof was that output and input have equal totals. Adding the dropped
records' totals would let any wrong drop pass.

## Decisions

**Only reducers drop records, and no range divides a group.** A group is the records with one value of the `--unique`
fields, or for identical records one key. Runs, their names, partial copies and recomputation are then unchanged, and
a resumed job keeps its runs under other options. The options are in the seal's hash, so no range survives them.
Windows still divide a group anywhere, so memory is bounded as before.

| Other option | Why not |
|---|---|
| Maps drop too, as first designed | Less shuffle for hot keys, but a run's count and checksum would differ from its input's in every check of maps, reruns and partial copies, and each record would need a multiplicity. Sorted outputs have no maps, so reducers need all of the above anyway. |
| A range that starts inside a group drops all of it | Only right if the previous range has a record of it, which estimated ranks do not show |
| Identical records become adjacent by appending their bytes to the key | Not stable, limited to 256 bytes, and impossible for `read` and `export`, whose input is sorted already |

The cost is that one reducer merges all records of a hot group, and that a job may have fewer ranges than requested.

**Identical records are found by a set of 128-bit hashes for each key**, with a random seed. Beyond 7,000 elements the set
is a hash table in a scratch file, or for `read` in `$TMPDIR`. A limit with an error was simpler, but would fail a job
late for the shape of its data.

**The proof is a second computation.** `DuplicateAuditor` sees the merged records before `DuplicateFilter`, and derives from
their hashes the count and checksum that the file must have. The commit requires that each file has them, that the
audits' input totals are those of the runs, and that adjacent ranges have different groups. Unlike the planned sum of
key hashes times multiplicities, that also proves the choice of first or last. Both share `KeyGroups` and the hash
table, which the tests' Python oracle covers. Three planted bugs each fail the commit with `verification_failed`: a
short key comparison, a short record comparison, and a boundary inside a key.

**`verify` checks less than the commit**: that output and dropped totals are the input's, and that no duplicate remains,
except identical records in different 16 MiB extents. That the right ones remain would need a second sort.

**Manifest version 6.** An earlier release would take the output for all records of its source files. Releases 1.2 and 1.3
refuse it. For the same reason a dataset adopts no such output, and a merge refuses `--duplicate-files skip` unless it
has the output's options. A merge without options is the union of its inputs. A model tester lost records through one,
since it inherits their sources but not their options. So both refusals also apply to any output whose sources have
more records than it accounts for. Records of unknown sources in the same output can hide that difference.

**A reader selects first, and then drops.** `--to ID,TIME --keep last` is then the latest record before that time.
Retracted records are gone before the filter, and shards never divide a first field. `--since` is refused: a change
may displace a record that has not changed.

## Speed

1 GB in tmpfs, 4 workers of 256 MiB, clang, a busy machine. Medians of three alternating runs, as wall s / user s:

| Input | No option | `--unique` parcel | `--duplicate-records skip` |
|---|---|---|---|
| `scan-events` | 1.26 / 2.46 | 0.84 / 3.03 | 1.27 / 4.23 |
| `hot-key`, whose 5 million hot records are identical | 1.04 / 2.32 | 1.45 / 2.93 | 1.72 / 3.85 |
| One key with 5 million distinct records | 0.83 / 1.57 | | 36.1 / 14.7 |

The last is the slow case: two system calls for each record in each of two tables, in one reducer. A further field in
`--key` avoids it. Without the options, six runs of the earlier build took 2.23 to 2.41 user s, and of this one 2.13 to
2.53.

`--keep last` copies one row to the heap of each reducer. With records of 16 MiB, a worker of 256 MiB had a peak RSS of
240 MiB instead of 208 MiB. The plan does not reserve that copy.
