# Independent tests of release 2.0

A model that wrote no product code used the real programs, on POSIX and on MinIO.

## Planted bugs

This was the first complete run of `tests/planted_bugs/run.sh` since the dataset log. Two of its 27 patches were not detected:

- `record_stale_plan`. Its test passed, because the sync's next step sorts an alias of a replaced source. A stale plan can still make a corrected file pending, with exit status 4. `test_file_is_not_pending_if_its_correction_was_committed_since_the_plan` fails with the patch.
- `drop_record` applied, but named a renamed member and did not compile. `test_each_patch_applies` cannot see that.

Its removals of the dataset log's structural rules showed five that no unit test needed. `snapshot_test.cc` now has each, and the two rules of a move.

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
