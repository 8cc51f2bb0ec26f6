# A prepared night whose hosts are destroyed and replaced

## Question

`bench/preemption.py` models lost hosts with network namespaces on one kernel, and its jobs take 31 s. Two things need separate machines: a host that vanishes with its kernel, so that no connection is reset, and a replacement that has another address and joins a minute into the recovery. Is a prepared night of several minutes then published within 1.5 times its fault-free time, if a quarter of the worker hosts go together?

The smallest cluster that answers it has four store hosts, since MinIO needs four for erasure coding, and twelve worker hosts of one core, so that the quarter is more than a pair.
