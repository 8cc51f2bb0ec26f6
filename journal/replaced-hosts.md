# A prepared night whose hosts are destroyed and replaced

## Question

`bench/preemption.py` models lost hosts with network namespaces on one kernel, and its jobs take 31 s. Two things need separate machines: a host that vanishes with its kernel, so that no connection is reset, and a replacement that has another address and joins a minute into the recovery. Is a prepared night of several minutes then published within 1.5 times its fault-free time, if a quarter of the worker hosts go together?

The smallest cluster that answers it has four store hosts, since MinIO needs four for erasure coding, and twelve worker hosts of one core, so that the quarter is more than a pair.

## A first set-up that measured something else

The night has 48 GB in 192 seekable zstd files. Uncapped, it would be published in under a minute, so each worker host got a link of 40 Mbit/s after the preparation. The network kept its default packets of 60,000 bytes. With no fault, commit 09429b22 then took 9.5 minutes for reduces whose transfers need under 3. Workers lost their sessions 24 times, were found isolated 137 times, and mapped 44 GB again. The output was verified.

One worker had 2,331 retransmission timeouts. One packet of that size occupies the link for 12 ms, and no connection can keep less than one in flight, so a few dozen connections probably overflow the queue whatever TCP does. Backed-off timers then exceed the session's 4 s and the fetch's 8 s. It shows a real limit, though: the health rules read heavy packet loss on all links as faults of single workers, and the reruns add load. The test was repeated with packets of 1,500 bytes.

## Result

The night had 36 GB in 144 files, 9.2 GB stored. Each worker had 1 GiB and two threads. The job was `submit --stable --compression zstd --run-storage`, first with `--prepare --exclude hour-23`; the timed command added the last hour. Both outputs were verified, and have one checksum. These are single runs.

| Commit | No fault, s | Three hosts destroyed at 80 s, s | Ratio | Replaced after, s |
|---|---|---|---|---|
| 09429b22 | 224.8 | 291.6 | 1.30 | 90 |

The fault-free job lost no worker and repeated nothing. With the fault, the three workers were suspected after 2 s and lost after 20 s, since several silent workers get the longer timeout. 9.4 GB were mapped again, and no reduce finished for about 60 s. The replacements came later than planned, because they took 60 s to start. No run was in the run storage: it is not written before a first loss.

The key index, the hedging of reads and the loss timeouts changed after that, so the same question was put to the released source.

| Commit | No fault, s | Three hosts destroyed at 80 s, s | Ratio | Replaced after, s |
|---|---|---|---|---|
| d9d6b491 | 224.4 | 287.0 | 1.28 | 62 |

Both outputs were verified, with the same checksum as before. The loss again took 20 s to declare, and 11.5 GB were mapped again.
