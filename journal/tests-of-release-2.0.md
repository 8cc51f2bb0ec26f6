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

Not checked: releases 1.0 and 1.1 as programs, the Python package, datasets with two writers, and the 40 TB scale.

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
