# Copying runs to a second host

## Problem

After a loss, every reducer waits until the largest lost gzip file has been inflated and sorted again: 5 to 7 s
([fault-costs](fault-costs.md)). The batches that reducers have fetched hide only 1 to 4 s of that.

## Prototype

Commit 1aac1cf. With `RANGESORT_COPY_FROM_BYTES=0` in all processes, a holder sends each finished map's run files
over TLS to an idle worker of the next host. Nothing waits for a copy. Reducers already try a run's other holders, so
they needed no change. A larger value copies only the runs of splits of that size; that was not measured.

## Result

50 GB of gzip files on [16 hosts of one machine](host-faults.md#method), with the fault at 70%. Runs alternated,
and all were verified.

| Fault | Wall s without copies | With copies | Map reruns without, with |
|---|---|---|---|
| None | 29.5, 23.7, 23.4 | 23.2, 31.6, 30.1 | 0, 0 |
| One worker killed | 30.1, 27.3, 26.5 | 31.5, 31.3, 32.4 | 5 to 7, 0 |
| One host cut off | 31.4, 30.9, 34.3 | 29.8, 36.5, 35.2 | 9 to 12, 0 |

Copies remove every rerun, but the median job is about 4 s slower even with a loss, and 6 s without. Workers needed a median of
14.6 CPU s/GB instead of 10.0.

In a profile of another run, the largest cost of the copies was clearing their 9 GB of page cache, which is unusually slow on this
machine. One run shows that they can also be almost free. On VMs, sending them would cost about 4 s more,
which this machine's network does not.

## Decision

Removed in 8135ee1. A fault-free job may not get slower, copies double the scratch space, and the reruns of raw files
took only 1.2 s. The cost of a loss also does not grow with the job, whereas that of copies does.

A prepared job could copy its runs during the day, at no cost in time. That would save about 6 s at midnight for
twice the scratch, and was not built. The prototype lacks deletion, admission, retries and a model in the simulator.
