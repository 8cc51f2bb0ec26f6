# Three simulator checks that a shift of timing exposed

The search for checksum files above the input added a few storage requests to each listing. Each request draws its latency from the run's random numbers, so every seed became another history, and five failed. The added requests cost 12 ms in `idle-standby`. In each case the check was wrong. No seed, workload or limit was changed.

| Failure | What happened | New check |
| --- | --- | --- |
| `--dataset` seeds 89 and 123: a retraction that nothing declares | Since [bug 567](bug-567-reordering-correction-is-ignored-by-keep-last.md), a reordered file is a change in a stable dataset, and `--changed-files replace` retracts its source. The checker compared checksums that ignore order. | In a stable dataset it compares the sequences. A file that is resent unchanged still must not be retracted. |
| Seed 725: the budget is exceeded | A holder's disk stalled a query for 5.1 s, and its runs moved, as documented. Stalls of 1.9 s and 3.1 s on two other disks made 4 of 6 stall for about 0.4 s, which restarted the checker's timer. A probe is late only after 2 s, so no leader could see that majority. | A disk counts towards the majority once it has stalled for the probe's timeout. |
| `idle-standby` (13.0 s, limit 13) and `input-resent-twice` (30.3 s, limit 30) | The jobs succeeded at 11.9 s and 29.8 s. The model client pauses for up to 1.5 s between requests, and that pause was counted. | The one pause during which the job succeeds does not count. |

The first guess was a slower system. Over seeds 1 to 12, `idle-standby` took 11.3 to 12.5 s before and 11.2 to 13.0 s after; `input-resent-twice` took 28.2 to 31.7 s and 28.3 to 30.8 s. The limit of the latter lies within that spread, so another shift may fail it again.

The shift also cost ten expected failures of the open bugs 672, 673 and 691, whose seeds no longer reach their causes. The seeds that `tests/simulation/CMakeLists.txt` keeps for fixed bugs have probably lost their histories too.

Each new check accepts histories that the old one refused: those in the table's middle column.

## Independent review

A model that did not write the change reviewed commit 1297f3a1. It read the checks and the product code, and ran the simulator from before and after the commit. It built no faulty variant of the product, so what a check would miss is derived from the code. All five failures repeat before the commit and pass after it. None of them shows a product bug.

| Check | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| Retraction of a reordered file | Yes | Yes |
| Majority of stalled disks | Yes | Yes |
| Duration of a scenario | Yes | Not at first: the excluded time had no bound. It was then changed as the reviewer specifies below. |

**Retraction.** [The rule for source identity](../docs/datasets.md#source-identity) makes record order count at a file's own URL with `--stable`. The fault `correct_input` reverses a file, and precedes the retraction in both seeds, so the old check refused documented behavior. The new check still requires `--changed-files replace`, and still refuses the retraction of a file that was only resent. Two gaps are older than the change: a change at any URL that has held the records justifies the retraction, and no check requires that a reordered file is noticed. The reproduction of bug 567 covers the latter.

**Stalled disks.** In seed 725, node 5 stalled from 11.28 s, got its query at 11.48 s, and lost its runs at 16.58 s. Nodes 2 and 3 also stalled. Node 1 was the fourth only from 14.28 to 14.70 s, and had been paused since 14.15 s, so the leader could see at most 3 of 6. Apart from the checker's own lines, the traces before and after the commit are equal. A probe is late 2 s after its last answer, which is 1 to 2 s into a stall on a real worker, so 2 s is the first time at which every probe is late. A majority that lasts still resets `query_stall_ms` after 2 s, before `kSlowDurationMs` (4.4 s), so moving runs during a general stall still counts against the budget.

**Duration.** The jobs succeeded at 11.94 s and 29.75 s, within their limits, and the rest was almost entirely the model client's pause. But `run_scenario` excludes every pause after `job_succeeded`, not only the one in progress. Suppose a coordinator logs the success, and then answers `kUnavailable` or `kNotFound` at once for a minute, or no leader exists. The old check failed that. The new one counts little more than the round trips, up to the run's timeout of 900 s.

To be as strict, the exclusion must end when the client's timer first fires after `job_succeeded`, whether or not it finds a coordinator. That is at most 1.5 s, and all later time is the system's. No current result depends on a longer exclusion: with seed 1, it changes 13 of 45 scenarios, by at most 1.0 s.

`input-resent-twice` still exceeds its 30 s with seeds 2 (30.1 s) and 9 (30.8 s) of 1 to 12. The default seed passes by 0.2 s.
