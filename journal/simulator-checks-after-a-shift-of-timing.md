# Three simulator checks that a shift of timing exposed

The search for checksum files above the input added a few storage requests to each listing. Each request draws its latency from the run's random numbers, so every seed became another history, and five failed. The added requests cost 12 ms in `idle-standby`. In each case the check was wrong. No seed, workload or limit was changed.

| Failure | What happened | New check |
| --- | --- | --- |
| `--dataset` seeds 89 and 123: a retraction that nothing declares | Since [bug 567](bug-567-reordering-correction-is-ignored-by-keep-last.md), a reordered file is a change in a stable dataset, and `--changed-files replace` retracts its source. The checker compared checksums that ignore order. | In a stable dataset it compares the sequences. A file that is resent unchanged still must not be retracted. |
| Seed 725: the budget is exceeded | A holder's disk stalled a query for 5.1 s, and its runs moved, as documented. Stalls of 1.9 s and 3.1 s on two other disks made 4 of 6 stall for about 0.4 s, which restarted the checker's timer. A probe is late only after 2 s, so no leader could see that majority. | A disk counts towards the majority once it has stalled for the probe's timeout. |
| `idle-standby` (13.0 s, limit 13) and `input-resent-twice` (30.3 s, limit 30) | The jobs succeeded at 11.9 s and 29.8 s. The model client pauses for up to 1.5 s between requests, and that pause was counted. | After the job's success, only the time counts in which a request awaits its reply. |

The first guess was a slower system. Over seeds 1 to 12, `idle-standby` took 11.3 to 12.5 s before and 11.2 to 13.0 s after; `input-resent-twice` took 28.2 to 31.7 s and 28.3 to 30.8 s. The limit of the latter lies within that spread, so another shift may fail it again.

Each new check accepts histories that the old one refused: those in the table's middle column.
