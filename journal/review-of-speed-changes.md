# Review of the speed changes

A model reviewer that wrote none of them read commits 28969790 to 8fac685a: the changed tests, the manual, and the entries of the fixed bugs. A verdict rests on reading, unless it names a run.

## Changed tests

One check was weaker than its rule justified, and is tightened. The simulator's loss monitor accepted a loss 2.5 s after a takeover once the leader had any nine sessions, also among 300 workers. It now requires 90% of the workers that the log had at the election. All 75 tests of the simulator pass. But 400 seeds also pass with a scheduler that waits for only 50%, so `AwaitsTheLastTenthOfTheWorkersOnlyForTheArrivalTimeout` is the test of that threshold.

These are weaker, with a reason:

| Test | Change | Verdict |
|---|---|---|
| Simulator, I8 | Accepts `output_exists` after a rollback of the state | Justified. The manifest must be of a job that the log lacked, or differ from the logged decision. Its records are still checked, and the job fails with an error. |
| Script of bug 671 | Runs that are adopted after a closed session are outside the budget | Justified: the manual calls them lost. It subtracts adoptions of any worker after the first loss. CI does not run it. |
| Script of bug 775 | 2.5 times the rounds instead of 1.5 | Justified. Two runs had 10 against 7 rounds, too close to 1.5; release 2.0 has a factor of 4.4. |
| Seeds of bugs 672 and 673 | Scripted scenarios replace three seeds | Justified, but the write backlog of seed 91020165 has no test now. |
| Test of bug 779 | Scratch is scarce, and the limit is 0.85 instead of 1.2 | Stricter for compressed runs. Uncompressed ones still store the key twice, by design. |
| Tests of bugs 739, 774 and 839 | `--include`, records of 3 MB, `--as-of` | They follow documented changes. One accepts any positive map count instead of 1. |

These are as strict or stricter:

- `model_sync.cc` plans late files as the real sync does, and D4 is unchanged. It ends one job later, so it does not show that a single job takes every file, which is not promised.
- The script of bug 760 holds a listing at a fault point, and requires that the reason names it.
- The rule in `test_store_trust.py` for bug 780 garbles only whole objects, with the same assertions. That bug's script is unchanged, and counts only the opens of the log; other tests gate the overlaps.
- The other scripts and expected failures only lost races in their set-up.

The authors had not listed the following. The rebalancer's tests limit bytes instead of cuts, the model store creates its upload beside the metadata as the real one does, and a planted patch has new context; none is weaker. All simulated coordinators share one `LogCache`, which outlives their crashes. So a successor there often starts with its predecessor's log, and only process tests are sure to cover an empty cache.

## Narrower promises

None lets a user lose confirmed data or get a wrong answer.

| Change | Worst case |
|---|---|
| A new leader with 90% of its workers waits 2.5 s for the others, and assigns tasks before their departure is durable | Time: repeated maps. Attempts of a replaced leader are still fenced. |
| With `--run-storage`, the timeout of 1.15 s also applies without uploads | Time: a short pause repeats that worker's maps. |
| Packet loss and shared delays count against no worker | Time: a broken link is found up to 5 minutes later. |
| A sync on S3 checks earlier outputs beside its job, and does not list its own output again | Time: damage during the job is reported a sync later, after status 0. Readers still check each block. Whoever deletes input after status 0 has a longer interval of unseen damage. |
| `--dry-run` opens one range of an output on S3 | Time: the job finds an unreadable range, and fails. |
| A merge to S3 on small workers maps some outputs | Time, or `scratch_exhausted` where release 2.0 needed no scratch. |
| A text job on one machine compresses its runs more often; a slow append needs a second one | Time. |
| A late job takes only the versions of its plan | Time: the others stay `late`, and readers warn. |
| The pages of a listing are concurrent | A rename during the listing can hide a file in either direction, not only in one. It is then reported as removed. |
| A series' first job needs each key field; a second withdrawal needs `--as-of`; some binary ids need `:exact` | A refusal that prints its remedy. |

One change broke a promise: a model tester found that a merge of very long keys exceeds the memory limit (bug 1020).

## Fixed bugs

The reviewer found no remainder without a number for bugs 679, 711, 760, 761, 772, 773, 777, 779, 782, 853, 871, 877, 962, 970, 971, 985, 986, 989, 991 and 995. The cause of bug 841 is inferred, so its fix is unconfirmed.

These remainders can give a wrong answer. Release 2.0 has them too.

- 960: a requoted copy that has grown tenfold is sorted twice with status 0. It was reproduced, and is now part of [bug 883](bug-883-source-of-release-2-0-lacks-unquoted-samples.md), with an expected failure.
- 961: by its own calculation, 5% of distant copies that keep 75% of the records are missed. That is now part of [bug 571](bug-571-grown-and-corrected-copy-is-sorted-again.md).
- 964: a series that already has records under a misspelt key field is never checked. That is now [bug 884](bug-884-series-with-misspelt-key-drops-records.md).
- 839 and 975, by documented rules: a repeated withdrawal of a directory or a glob takes the correction too, and a field with over 1/16 of varying control bytes is not checked for padding. They are now [bug 885](bug-885-repeated-withdrawal-by-glob-takes-correction.md) and [bug 886](bug-886-text-with-control-bytes-keeps-both-paddings.md).

These cost only time or availability:

- 671: packet loss that closes a session still loses that worker's runs.
- 774: a record above an eighth of a stream's memory is still mapped ([bug 854](bug-854-long-records-make-merge-shuffle.md)).
- 775: a key of 1 KiB, or a long row in a merged output, still limits a round ([bug 889](bug-889-long-key-multiplies-rebalancing-rounds.md)).
- 776: a compaction of fixed-width records on small workers still reads whole blocks ([bug 855](bug-855-small-worker-compaction-rereads-input.md)).
- 780: a sync makes 100 serial round trips, against 47 for `submit`.
- 808: a standby that loses only its write access is healthy until its takeover ([bug 888](bug-888-standby-without-write-access-is-healthy.md)).

## Dependence on timing

No new test was found whose verdict depends on load. The 50 new and neighbouring tests of requests, merges and the state log had their expected results at a load average of about 70 on 32 cores. These have the least margin:

- `test_withdrawal_cost.py` compares CPU times. Its ratios were 4.2 to 4.7, with a limit of 12.
- `test_leader_whose_put_replaces_its_successors_segment_accepts_no_job` holds a PUT and its hedge. The standby must take over before the leader's retry, after 60 s; it needs about 3 s.
- The script of bug 775 once took over 70 s. Each of its two jobs has a timeout of 180 s.
- The new tests of memory on workers of 16 MiB peaked at 37 MiB, with a limit of 48.

## Later changes of tests

Reviewed by a model that wrote none of them.

- `test_text_with_withdrawals_long_records_and_a_hot_key` gives its workers 144 MiB instead of 96. That is weaker, by exactly the
  factor by which the fix of bug 1020 raised the documented memory of a merge. Its workload and assertions are unchanged.
- `test_overlapping_correction_waits_as_changed_once_its_old_content_has_a_copy` ran the step that was bug 1011. It now runs the step
  that warns, and expects the same records.
- The chaos workload `dataset` passes `--expected-interval 8784h`. It skips dates by design, which are now `missed`, so 6 of 8 new
  seeds failed. Its checks are unchanged, and 14 of 14 pass.
