# The promises of release 2.0, checked against recorded histories

A model tester, which wrote no product code, checked **commit d9d6b491** (g++, release build) on POSIX and MinIO. The only later change of the program reformats one line. On de7ac35d, which has it, 14 more seeds of H, J and D passed. [Earlier series](tests-of-release-2.0.md) ran before deduplication and the new key types.

No command lost, repeated or misordered a record. Two promises are not kept in full: the memory limit ([bug 308](bug-308-stored-runs-exceed-worker-memory.md)), and the spreading of runs to new hosts ([bug 309](bug-309-no-spreading-after-a-takeover.md)).

## Workloads

The first five are `python3 -m chaos.run`, with seeds that no earlier run had used. Even seeds use POSIX storage and odd ones MinIO.

| | Arguments | Seeds | What it does |
|---|---|---|---|
| H | None; `--format csv` | 20000-20015; 20050-20057 | Three clients submit, repeat and cancel jobs, whose input may change |
| J | `--workload jobs --duration 20` | 20200-20229, 20250-20279 | A prepared and corrected job of 10 MB, urgent jobs beside it, and a merge of their outputs |
| J | The same with `--megabytes 500 --duration 60`; `--megabytes 1500 --duration 90 --storage posix` | 20300-20305; 20350 | Likewise |
| G | `--workload growth --megabytes 30 --duration 20` | 20100-20111 | One slow host has all runs, and five more join during the reduces |
| D | `--workload dataset --megabytes 2 --duration 80`; `--megabytes 25 --duration 120` | 20400-20415; 20450-20451 | Late, copied, corrected, archived and withdrawn files, beside compactions, exports, vacuums and a reader |
| W | `test_nightly_weeks.py` | 14 months, from 20000 and 20010 | Two clusters write one dataset |
| C | Single cases, whose scripts are not in this repository | | Named in each row |

J, G and D draw the format, the key's types and directions, the skew, the compressions, deduplication and run storage. Their oracle ranks Python's own values. The 5,375 faults of H, J, G and D were kills, pauses, drains, preemptions of half the workers, old or damaged scratch, cut links, takeovers, state restores and failed S3 requests. Seeds 20200 to 20229 ran on a disk, and the others on tmpfs.

Three seeds failed:

| Seed | Cause |
|---|---|
| J 20304 | Bug 308. Its outputs were right. |
| G 20106 | Bug 309: the job was too slow for the client's timeout. The injected delay had outlasted the other faults. It now ends with them, and seeds from 20106 ran again or for the first time. |
| W 20000, on both storages | An error of the model, which remains. A file returns to content that overlaps another file's correction. The model expects a replacement, and the program rightly keeps it pending as `overlapping`, with exit status 4. |

The counts below are of the seeds that passed.

## Results

| Promise | Check | Result |
|---|---|---|
| **The brief** | | |
| An output is exactly the input, in stable key order, with its count and checksum | J, G, D: 425 outputs; H: 642 reads | no violation |
| Success follows one complete manifest, which never changes, and no reader sees a part | H: 642 reads of published outputs, 763 of absent ones | no violation |
| Crashes, pauses and cuts only delay a job | 13,898 commands end with their expected status | no violation; see bug 309 |
| Accepted ranges are kept, and stale results are rejected | H: 165 jobs, 16 stale results | no violation |
| A restarted coordinator resumes, and forgets no job or final state | H; J, G, D under takeovers | no violation |
| A job that cannot succeed fails with its cause and publishes nothing; so does a cancelled one | H; C: 12 truncated files and 12 wrong checksum files, then their repair | no violation |
| No range exceeds 1.1 times the mean | H; J: 28 outputs of fixed width | no violation |
| A worker stays within `--memory` plus 32 MiB | H, J, G, D: every worker of 122 runs | **broken** in one: bug 308 |
| **Formats and keys** | | |
| CSV, TSV, JSON Lines and lines keep each record's bytes, in the order of their types and nulls | J, G, D: 48 runs | no violation |
| Fixed-width keys, also `float`, `packed` and `zoned`, order by value | J, G, D: 49 runs; C: 36 layouts, also in rows and in Python | no violation |
| A malformed decimal makes a bad file | C: in a job and in a dataset | no violation |
| Bad records are published in input order, and no other is left out | C: 6 jobs with a worker lost | no violation |
| Compressed input and output decode to the records | J, G, D, with `zstd -d`; C: 100 jobs whose fields change their kind between files | no violation |
| `--unique` and `--duplicate-records skip` keep exactly the right records | 160 jobs, 48 exports, 276 sharded reads; C: 27 jobs with keys of up to 70 KB | no violation |
| **Jobs** | | |
| A continued job equals a new one | J: 31 prepared jobs with a corrected file | no violation |
| Other options continue a job with the right result, or are refused | C: 578 pairs of options, each for a prepared and a finished job | no violation |
| A merge, or a read of several outputs, equals one sort or is refused | J: 66 of each; C: 344 merges and 314 reads with other keys or formats | no violation |
| An output has one version of each file, and lists a change after the seal | H; C: 60 writes through `mmap`, 20 replaced objects | no violation |
| A suspended job continues | J, D: 93 jobs; C: 20 faults and commands while it finishes its tasks | no violation |
| A file that would be held twice is refused | C: the cases of bugs 305 to 307 and 408, and 13 with dropped records | no violation |
| **Run storage and growth** | | |
| A damaged or deleted stored run is recomputed | 38 jobs uploaded all runs; 30 objects were damaged or deleted | no violation |
| No run outlives its job, in scratch or in run storage | 75 runs without a state restore | no violation |
| Copies of a run are interchangeable | C: 38 runs whose two copies had different bytes, and 17 holders killed within a reply | no violation |
| Runs move once the cluster has tripled | G: 7 of 13 jobs recorded `runs_spread` | **not after a takeover**: bug 309 |
| **Datasets** | | |
| Each version has whole files, each once, and a correction is atomic (D1) | D: 1,765 versions, 95 corrections, 31 copies; W: 12 months | no violation |
| A read returns one version that was current during it (D2) | D: 653 concurrent reads; W | no violation |
| Records leave only by a declaration (D3) | D: 25 archived files, 23 withdrawals; W | no violation |
| After exit status 0, every file is there in its present content (D4) | D: 162 syncs; W | no violation |
| The log names whatever a partition lacks (D5) | W only | no violation |
| A compaction changes no read, and loses no concurrent correction | D: 103 | no violation |
| An export, or a job with any key, equals one version without its retracted records | D: 100 exports, 36 jobs; C: 150 outputs with retractions on workers of 16 MiB | no violation |
| A job on a dataset follows its changes, or is refused once finished | C: 48 cases | no violation |
| The change feed is the difference of two versions | D: 144 pairs | no violation |
| A tagged version stays byte-identical after a vacuum | D: 250 reads | no violation |
| **Readers** | | |
| Shards hold each record once, and divide no first field | J, G, D: 525 sets | no violation |
| `--key`, `--from` and `--to` compare by type | J, G, D: 1,575 lookups | no violation |
| `verify` accepts a right output | 307 | no violation |
| Damage gives no wrong read or merge | C: 96 flipped bits, each in a read and in a merge | no violation |
| Python returns what `read` does | C: 56 reads: whole, by shard or as arrays | no violation |
| An AWS setting is honoured, refused or reported | C: 23 settings against a mock | no violation |

The checks can fail. With the planted bugs `sort_committed_copy` and `sort_withdrawn_content`, two of three seeds of D failed. With a wrapper that dropped `--keep last` and `:nulls-first`, five of ten seeds of J did.

## Not checked

- Security, the status page, metrics and alerts, packages, containers, upgrades and adoption. [Release 1.3](promises-1.3.md) has the last independent check of most of them.
- `sync --watch`, templates other than `{partition}`, declared moves and `--shard-version`. DuckDB, Polars and Spark. The earlier series has most of these.
- The bounds on repeated work and on scratch, the balance of text beyond H, and every stated time, such as the shorter loss timeout.
- Real hosts, NFS, Amazon S3, power loss and full disks. Hosts were UTS namespaces of one machine.
- Jobs above 1.5 GB, datasets above about 30 MB, and the brief's 40 TB.
- Outputs of release 1.0 beside deduplicated ones. That case was judged only from the source.

## Finds before that commit

Each wrong answer came from single cases that combine two features. The seeded workloads found only bugs 303, 308 and 309.

| Find | State |
|---|---|
| [303](bug-303-sample-exceeds-a-small-slot.md): small workers aborted in the sample of a dataset's zstd input | Fixed |
| [304](bug-304-repeat-ignores-a-withdrawal.md): a finished job was reported as current after a withdrawal | Fixed |
| [305](bug-305-export-and-file-under-one-url.md): the fix of bug 408 missed an export and a plain file under one URL | Fixed |
| [306](bug-306-merge-forgets-dropped-records.md): `--duplicate-files skip` lost the records that an earlier job had dropped | Fixed |
| [307](bug-307-source-of-an-input-output-arrives-late.md): a dataset sorted the source of an output in its input again | Fixed |
| `--duplicate-records skip` on a key with many records needs scratch, also with `--run-storage` | A limit; the job fails with `scratch_exhausted` |
| `dataset export --config` takes only the connection from the file, and so ignores `unique` there | As its help says |
| After a state restore, a `submit` that continued a prepared job can exit with status 1 and `prepared` | Repeating it finishes the job |

## Reviews

| Change | Verdict |
|---|---|
| The fix of bug 408 | Incomplete: bug 305 |
| The fix of bug 435 | Holds. None of 90 syncs, started three at a time, lost its transaction. |
| The fix of bug 436 | Narrows the race. A scratch directory that vanished every few milliseconds still cost three reruns in five jobs. The outputs were right. |
| 675b672e counts attempts once three maps have started | As strict: it still requires exactly three |
| 09429b22 blocks the sixth write instead of the fourth | As strict: three of the eight writes remain undone |
| a545c1c5 adapts the page's test to the new layout | As strict. The file's name is now sought in the partition's row. |
| 3a9595c6 adds merges to the simulator and the cost model | No limit of an earlier mode changed. Its seeds have no changing input, and the cost model covers only merges without other runs. |
| afaa628f waits for the suspension in three tests | As strict: each wait restores the test's precondition |
| f30981e0 requires a refusal before an output in a dataset's input is sorted | Accepted: the behaviour is new, and the oracle is the same |
| 004f1eff gives the simulator's loss monitor the shorter timeout | Accepted for seeds with preemptions. It is looser than the rule: it counts every lost session, and never returns to 6 s. |
| 832d09bb deletes the test of avoiding a restarting worker | Accepted as a dropped behaviour. The test of that worker's cost stays. |
| 47c32ea9 makes bug 72's expected failure a plain test | As strict |
| Manifest version 7 as the unknown one; the renamed vector keys | As strict |
| The key fuzzer skips a padded prefix of a converted field | Accepted: only the new types are exempt |
