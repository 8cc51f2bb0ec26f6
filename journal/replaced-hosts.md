# A prepared night whose hosts are destroyed and replaced

## Question

`bench/preemption.py` models lost hosts with network namespaces on one kernel, and its jobs take 31 s. Two things need separate machines: a host that vanishes with its kernel, so that no connection is reset, and a replacement that has another address and joins a minute into the recovery. Is a prepared night of several minutes then published within 1.5 times its fault-free time, if a quarter of the worker hosts go together?

The smallest cluster that answers it has four store hosts, since MinIO needs four for erasure coding, and twelve worker hosts of one core, so that the quarter is more than a pair.

## A first set-up that measured something else

The night has 48 GB in 192 seekable zstd files. Uncapped, it would be published in under a minute, so each worker host got a link of 40 Mbit/s after the preparation. The network kept its default packets of 60,000 bytes. With no fault, commit 09429b22 then took 9.5 minutes for reduces whose transfers need under 3. Workers lost their sessions 24 times, were found isolated 137 times, and mapped 44 GB again. The output was verified.

One worker had 2,331 retransmission timeouts. One packet of that size occupies the link for 12 ms, and no connection can keep less than one in flight, so a few dozen connections probably overflow the queue whatever TCP does. Backed-off timers then exceed the session's 4 s and the fetch's 8 s. It shows a real limit, though: the health rules read heavy packet loss on all links as faults of single workers, and the reruns add load. The test was repeated with packets of 1,500 bytes.
