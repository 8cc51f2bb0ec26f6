# Independent tests of release 2.0

A model that wrote no product code used the real programs, on POSIX and on MinIO, as each capability landed. Its scripts are not in this repository. No successful job lost, repeated or misordered a record of the files that it sorted.

## Promises

The histories (H) are those of [release 1.3](promises-1.3.md), without `--exclude-sorted`. They ran with 52 seeds. The counts are of the last 18, on cfb1e9a3: 4,072 commands and 412 outputs, under kills, pauses, network cuts, full disks, drains and state restores. Two earlier reports were errors of the checker.

The seeded jobs (J) add damaged runs and staged ranges, changed input, record sizes of 1 byte to 64 KiB, all compressions, stalled S3 replies, and workers with different instruction sets. 886 passed on successive commits, 103 of them on cfb1e9a3. Their oracle is NumPy, or for text Python's own sort.

| Promise | Check | Result |
|---|---|---|
| The output is exactly the input, in stable order | H (412); J (886, of which 168 are text) | no violation |
| Success follows one complete manifest, and an output never changes | H (809, 412) | no violation |
| Worker faults only delay a job, and accepted ranges are kept | H (4,072 commands end, 144); J | no violation |
| A restarted coordinator forgets no job or final state | H (2,799, 1,422); J | no violation |
| A failure has its cause in the input, and a cancelled job never publishes | H (264, 44) | no violation |
| An output reports each file that it lacks | H (2,235); J | no violation |
| Ranges are balanced, and memory is within its limit | H (412, 339); not for text | no violation |
| A damaged range is not published | J (over 200 damaged or deleted ranges) | no violation |
| A partial rerun serves no range that it lacks | J (110 jobs, with revoked ranges and restored states) | no violation |
| gzip input is what zlib decodes, or a bad file | 1,799 files with unusual codes, 641 of them damaged; 150 `bgzip` files, 114 of them refused for damage | no violation |
| Compressed output decodes to the records | 550 jobs, with `zstd -d`, or `read` for column frames | no violation |
| Lookups, shards and merges of text follow the key's types | 1,510 lookups in 150 cases | one find, fixed |
| A dataset holds each file's records once | 120 seeded weeks of text; 41 cases of moved input | four finds, see below |
| Damage to a dataset's metadata gives no wrong read | 248 damaged or deleted files, on POSIX | no violation |
| Earlier outputs are adopted, also after kills | 115 weeks by release 1.3, and 65 by 1.2 | two finds, see below |

These checks preceded the source column, merges, the change feed and run storage. [A second series](#second-series) covers those.

## Finds

| Find | State |
|---|---|
| A night that an earlier release missed, before the first adopted one, was left out with status 0 | Fixed with [bug 231](bug-231-night-before-the-first.md); only the last such night is reported |
| Release 1.2 did not record a late copy that it left to another night. If that night is deleted before the adoption, the copy is sorted again. | A requirement in the manual |
| After a declared move, a command that named both directories sorted a new night's file and its correction | Fixed |
| The correction of `a.dat.gz` beside its sorted original `a.dat` kept both contents | Fixed |
| With a link at the former input, all later files of earlier nights stayed pending | Fixed |
| A night that is delivered only to the former input is not found | Stated in the manual |
| A CSV file and its copy with CR LF were both sorted | Fixed |
| A file with other bad records was skipped as a copy, so those were not among the rejected ones | Fixed |
| One unclosed quote let `--max-bad-records 1` drop all later lines | Fixed |
| `verify` failed a dataset whose text file was sent again with a byte order mark | Fixed |
| `--prefix null` found no null of JSON Lines | Fixed |

## Planted bugs

This was the first complete run of `tests/planted_bugs/run.sh` since the dataset log. Two of its 27 patches were not detected:

- `record_stale_plan`. Its test passed, because the sync's next step sorts an alias of a replaced source. A stale plan can still make a corrected file pending, with exit status 4. `test_file_is_not_pending_if_its_correction_was_committed_since_the_plan` fails with the patch.
- `drop_record` applied, but named a renamed member and did not compile. `test_each_patch_applies` cannot see that.

Its removals of the dataset log's structural rules showed five that no unit test needed. `snapshot_test.cc` now has each, and the two rules of a move.

A second run, on fca2c35f, detected all 28 patches and the removal of all 23 rules. The new one, `ignore_stored_checksum`, at first failed its test only by a timeout, because the test's proxy could not corrupt a reply of one byte. A patch that accepts a changed segment was dropped: run names keep the output right, so it shows only as a job that never ends.

## Reviews of changed fault tests

| Change | Verdict |
|---|---|
| [Declared moves](moved-inputs.md) in three tests of corrections | As strict. Each keeps its oracle, and asserts exit status 4 before the declaration. |
| `test_only_the_maps_of_lost_runs_are_rerun` became `test_only_the_lost_runs_are_recomputed` | Accepted. The count of reruns is now an interval, since it depends on the format. The test gains an exact count of new run files, and `test_run_recovery.py` has the exact reruns of each format. |
| The simulator's waste checker accepts one attempt for each segment with a lost run | Accepted. Each lost run justifies one segment at most. A takeover during a recovery justifies one more read of the split, which is a real cost and has its own test. |
| The log's bound in `test_coordinator_growth.py` gains the extra entries of sketches | Accepted. It grows by 50 KB, which is the designed size at that record count. The bounds for each task are unchanged. |
| `test_glob_lists_only_the_keys_that_can_match` now covers only subdirectories | Accepted as a dropped behaviour: a glob's own directory is listed for checksum files. A new test bounds the pages of that listing. |
| Tests of repairs deliver the cut file's own records, tests of a lost log also delete its receipts, and idle syncs may read outputs | As strict. Each keeps its oracle, and the former inputs have new tests with the stricter result. `test_nightly_damaged_outputs.py` now requires exit status 1 instead of 0. |
| The simulator counts a read-back beside a reduce against `max_seconds` ([read-back](read-back.md)) | As strict: no limit changed, and each instant still counts against exactly one. |
| A large `bgzip` file has four to eight maps instead of one | Accepted: the behaviour is new, and the other three formats keep their counts. |
| Seeds 91020165 and 31005214 of bug 118 assert the false verdict instead of its cost | Stricter. Each seed must now pass every limit, and still shows the cause. |
| The simulator allows the deletion of a partial copy, and one more map for it | Accepted. Both apply only if an unaccepted range needs an omitted key, or the job is unsealed. A new check refuses a map that omits such a key. |
| The tests of the schema, of malformed URLs and of the status page follow text formats and `-` | As strict. The schema still requires `record_size` in each fixed-width version, only `sort` may take `-`, and the page's test waits for a state instead of racing. |

## Second series

Another model that wrote no product code tested what landed after fdb44889, and what the first series had left out. Each record names its file and index, and the oracle is a stable sort in Python or NumPy. The seeds draw POSIX or MinIO, one of the four formats, a compression and skewed keys. Text has heavy-tailed record sizes, and CSV has quoted line feeds.

| Workload | What it does | Seeds: all, last |
|---|---|---|
| H | The histories above | 18, 6 |
| C | `chaos.run --format csv` | 20, 4 |
| W | Two sync loops on one or two clusters, with `--watch`, withdrawals, compactions, exports, tags, vacuums and a reader. Depots change files meanwhile. Workers, coordinators and clients are killed and paused, and S3 replies are late, cut, lost or errors. | 88, 4 |
| S | One step at a time: copies, corrections, swaps, reverts, archiving, expiry, rebuilds, adoption and damage. In 19 seeds, a second cluster's compaction or export is blocked across several steps. | 119, 8 |
| N | A night of up to 300 files is prepared, changed, sorted under faults and archived, and then corrected | 74, 9 |
| J | One job of up to 1,000,000 records under losses, drains and takeovers. 133 have `--run-storage`, some with scratch for a tenth or half of the input. | 231, 22 |
| M | Merges of up to 40 outputs with equal, longer and different keys, also of releases 1.2 and 1.3 | 194, 12 |

The last seeds ran on 99d3e543, after all fixes below, and had no violation. A few seeds ran more than once. 34 earlier runs failed, each for a find below. Runs that failed for an error of the harness are not counted. The counts are of all seeds, and in parentheses of the last.

| Promise | Check | Result |
|---|---|---|
| An output is exactly the input, in stable order | H (133 outputs in the last seeds), C, J 231 (22), M 556 (36) | no violation |
| Success follows one complete manifest, which never changes | H (247, 133), C | no violation |
| Faults only delay a job, and accepted ranges are kept | H (1,346 commands end, 50), C, J | no violation |
| A restarted coordinator forgets no job or final state | H (996, 470), C | no violation |
| A failure has its cause in the input, and a cancelled job never publishes | H (104, 17); 153 (12) merges of damaged outputs failed and named them, and 33 were right | no violation |
| Ranges are balanced, also of text | H (133), C, J | no violation |
| A worker stays within `--memory` plus 32 MiB | H (261), C, J, M, N | one find, fixed |
| Each version has whole files, each once, and never changes | W, S, N: 19,914 (1,220) reads | no violation |
| After exit status 0, every delivered file is there in its present content | W, S: 6,734 (400) syncs | no violation |
| A correction or withdrawal changes one file's records, also with archived input | W, N: 755 (50); S | no violation |
| A compaction changes no read, and loses no concurrent correction | S, N: 285 (52), and 43 (10) blocked ones; W | no violation |
| An export or a merge of a dataset equals one version | 1,991 (159) comparisons | no violation; see bugs 405 and 406 |
| A version plus the change feed is the later version | 2,772 (293) pairs; 86 (43) by `--shard-version` | no violation |
| A tagged version stays byte-identical | 1,811 (126) reads | no violation |
| A damaged source column, checksum file or table gives no wrong read | 79 (9) files | no violation |
| Shards, keys, key lists and Python select the right records | W: 1,330 (70); 1,332 DuckDB filters | one find, fixed |
| Outputs that hold a file twice are refused | Single cases | bug 407, fixed; bug 408, open |
| A damaged or deleted stored run is recomputed, and no object outlives its job | J: 70 (1) objects | no violation |
| Corrupt uploads, also with `--trust-upload-checksums`, and a store that needs equal parts only delay a job | J: 132 (4) uploads, 55 (3) refusals | no violation |
| A file inside a much larger one is refused | 73 originals of 0.5 to 0.7 MB; none of 23 reference blocks was | no violation |

Before the new capabilities, these also held: paged inventories in 6 jobs of 20,000 files with six coordinator kills each, and the `blocked_reason` of churn with a loss every 0.5 or 2 s. It did not appear within 70 s with a loss every 7 s, or with a coordinator restart every 15 s. In 150 random AWS configurations, the key, region and endpoint equalled botocore's.

Not checked: the spreading of runs to new hosts, since all workers had one host; the status page; the container recipe; release 1.0 and 1.1 as programs; and any scale above about 150 MB. After bug 405 was found, the notes of dataset records were limited to 90 KB.

### Finds

| Find | State |
|---|---|
| Python returned no records for a text key that was a list, a `bytearray` or `True` | Fixed |
| Python failed on an empty key of `lines`, and on an `int` key with a plus sign or spaces | Fixed |
| A job's `--input` refused pinned URLs | Fixed |
| `verify` failed a dataset in which a replaced file's content stayed under a copy | Fixed |
| `--watch` kept its retry delay after a repair | Fixed by its author; not tested again |
| A worker of 16 MiB reached 80 MiB in a merge of text outputs and plain files | Fixed |
| `submit` waited for the cleanup of an absent or denied run storage, which it had not used | Fixed: it is refused. An outage delays the submission by 30 s. |
| Run storage inside the input was listed in `late_files` | Fixed: it is refused |
| An export was read together with its own night | [Bug 407](bug-407-export-read-with-its-night.md), fixed; [bug 408](bug-408-export-of-a-moved-dataset.md) after a move |
| A long text record prevents an export or a compaction | [Bug 405](bug-405-long-record-prevents-export.md) |
| A repeated export fails after a vacuum | [Bug 406](bug-406-repeated-export-after-vacuum.md) |
| The legacy `AWS_SECURITY_TOKEN` and `aws_security_token` are ignored | Reported. The request then lacks its token. |

### Reviews

| Change | Verdict |
|---|---|
| `test_coordinator_growth.py` ignores state files that vanish (fdb44889) | As strict |
| Tests of rebuilds pass `--corrections rebuild`, and a stopped night counts two files for each range | As strict. Each keeps its oracle. |
| Half of the seeded months use retractions | As strict. Those seeds also correct archived nights. |
| `verify --as-of` accepts a file whose correction the log has | Accepted. An unrecorded change still fails. |
| The log's bound gains window samples and key samples | Accepted: 16 KB, and exactly the manifest's samples, which have their own limit |
| Finite directories replace the endless one in the search for checksum files | Accepted as a dropped bound. The new tests find a checksum file of any name. |
| A test of layouts declares its separate inputs; a process test replaces bug 300's seed | As strict |
| The test of a session that does not read alternates two frames | As strict |
| Reducers may find the damage of a merged output | Accepted. Mapped outputs keep the former assertion. The first range is now damaged only in a mapped one. |
| The simulator accepts halved splits and a shortage with small scratch, and reruns of spread runs | Accepted. The first two need their injected fault. The last counts a reconnection as a new worker, so it is looser than the rule. |
| What remains of bug 53 | An input requirement. The output has exactly its files' records, and no bounded digest tells those copies from valid files. |
