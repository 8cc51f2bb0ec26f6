# A month that is always current

`bench/month.py` delivers 31 nights of gzip files, and then one change at a time: 8% of the files late, 5% sent twice, 4% corrected and 2% withdrawn. A month has over 300 such changes, so the fixed costs of a sync decide the result. They were found on a month of 0.7 GB with 96 changes and 8 workers, where they are nearly all of it. These figures are single runs on a machine with a load of about 100, unless stated.

## Fixed costs

| Cost | Measured | Change |
|---|---|---|
| Each sync verified 256 MiB of earlier outputs | An idle sync took 0.62 CPU s, and 0.07 s without. The month took 73 CPU s with one command for each change, and 29 s with `--watch`. | The default share grows from 16 MiB with the age of the newest version, and is whole after an hour. A watch checks once an hour. |
| The overlap rule indexed all sources of the 31 nearest partitions for one late file, in the command and again in the coordinator | A third of the samples of a late file's sync, with 3 partitions of 50,000 files | Only the late file's keys make the filter, and the others are hashed once instead of three times. Three alternating runs: 5.4 to 6.0 CPU s before, 3.7 to 4.3 s after. |
| An idle round replays up to 100 entries twice, and lists each partition | 90 million instructions | None. At `--watch 1s` it is a few percent of a core. |

The first guess was the start of a job. It is 0.2 s of wall time, and little CPU.

## What `--watch` needed

- **It aborted other commands.** A sync takes an open transaction of its cluster without a job for that of a crashed command. A watch at 200 ms hit the gap between the `begin` of a withdrawal and its submission within two runs of this benchmark. It now leaves a transaction alone for 30 s.
- **It would have made a second dataset** beneath a lost mount, so it keeps the dataset's id.
- **A refused night cost two entries in each round.** Such a partition is delayed. A delay of the whole round was rejected, because it would hold up other nights. A model that tested the command then found that a repaired file waited for the delay, so a changed listing ends it.
