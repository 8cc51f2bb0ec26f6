# Races in the tests

One of 1,475 process tests failed in CI, on an idle machine, after several passing runs. Repeating the
suite finds such a race slowly, since a round takes 4 to 12 minutes and most races need a delay at one point.

## Methods

| Method | Found |
|---|---|
| Whole rounds at a load average of 60 to 130 on 32 cores | The drain test, inherited RSS, the false adoption |
| `./test.sh` on 2 cores | Inherited RSS, the false adoption |
| A private build that sleeps at random at fault points, up to 200 ms | The order of the first maps |
| The same with rare stalls of 1.2 s, at syncs and log writes | The two ranges before a full output |
| The same with delays in worker messages and background threads | Nothing |
| Random sleeps in the test process, which model a fast machine | Nothing |
| The chaos scenario `change_files` alone | A forgotten submission, in 9 of about 135 runs |
| The six chaos tests of CI, 25 times each | A second sample, twice |
| Reading every process test | A late PUT, two unlocked reads, a repeated condition; none was seen to fail |

## Causes

| Race | Cause | Fix |
|---|---|---|
| Drain test | Task starts are counted in the log, and a crash loses the last records. | Three gated interleavings; starts are counted in the workers' logs. |
| Inherited RSS | A child's `ru_maxrss` includes its parent's peak, so the result depended on pytest's earlier tests. | A small process in between |
| False adoption | A disk stall delayed a new worker's inventory until it listed the job's runs. | The product reports only awaited inventories. |
| Order of the first maps | A gate counts threads, and the third map could overtake the first. | A second gate |
| Two ranges before a full output | The job failed in 300 ms, and aborted a range that was still syncing. | The failure waits at a gate. |
| Forgotten submission | A restored backup predated the last submission. The client exits with status 1, and the runbook says to repeat it. | The scenario repeats it. Each failure needs its own rollback. |
| A second sample | Maps use the cuts before they are logged. After a crash, the successor adopts their runs while it samples again, which the chaos check took for a restart. | A return to `sample` is a violation once the cuts are known to be logged. Delaying the cuts would cost a log write, and a restored state shows the same status. |
| Late PUT | A killed coordinator's PUT could complete inside a replaced state directory. | That coordinator is stopped with SIGTERM. |

One test's teardown deleted 40,000 files from the disk, which took 52 to 150 s under load. They are now in memory.

## Why counters are not exact across a crash

Logging each start before it is sent would add a log write to every task's latency. Workers could report
their starts on reconnection, but lost workers cannot. The counters only inform, so the manual states the limit.

A waiting client could detect a restored state by a count of submissions. That was rejected: the restored
job may be running with its earlier files, and would fail all the same.

## CI time

Lint, the three instrumented builds and the tests without a real clock ran one after the other. The simulator
under AddressSanitizer took 258 s on at most 22 cores. These steps now run as two concurrent sequences, and
all other tests still run alone. Its profile was flat, and turning off `detect_stack_use_after_return` would
save 40% but drop a check.

## Rounds after the fixes

No test failed in nine whole rounds from 5bb761d to 7f50c61, nor in three rounds of the process tests with
2 processes on 2 cores, 16 on 6 and 16 on 4.
