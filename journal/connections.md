# Fetch connections

## Problem

At 500 GB on 1,000 workers of 256 MiB, each of about 5,500 windows asks 1,000 holders for a few
slices of about 30 KB: 5.5 million requests, 43,000 for each VM of 8 workers. Such a VM has about
240 CPU seconds for the whole job. A cost of 1 ms for each request is therefore 18% of the job.

## Strategies

`bench/micro/fetch_benchmark`: one reducer, 32 holders, 4 incompressible slices in a request, runs
in the page cache, pinned to 2 cores of an AMD EPYC VM, OpenSSL 3.0. CPU time of both sides, kernel,
verification and the copy into the window included. One run on a machine with other load; four
repeats of the last 5 KB row on one core gave 711 to 1,105 us.

| Strategy | 5 KB slices, us/request | 30 KB slices, us/request | 1 MB slices, s/GB |
|---|---|---|---|
| Unix socket, persistent | 45 | 149 | 0.39 |
| Unix socket, one per request | 108 | 251 | 0.41 |
| TLS, persistent | 107 | 349 | 2.16 |
| TLS, one per request | 910 | 1,255 | 2.53 |

Unpinned on 32 cores, the first two columns were 1.3 to 3.5 times higher.

A TLS connection costs 0.8 to 0.9 ms to open. The guess was 0.25 ms, from the cost of X25519 alone.
The profile is flat: X25519 is about a sixth, the kernel a third, and most of the rest is OpenSSL's
algorithm lookup, allocation and key derivation. Giving up forward secrecy would gain little.

An idle TLS session holds 14.3 KB of heap on the client and 13.7 KB on the server (`mallinfo2`, 500
sessions).

Computed from these costs, for 30 KB slices on one VM:

| Option | Requests with a handshake | Extra CPU seconds |
|---|---|---|
| A connection per request, or an LRU pool | 100% | 39 |
| A fixed subset: 200 each way, in 6.4 MiB | 84% | 33 |
| One relay for each host | 2% | 1, plus 6 to 11 for the Unix hop |
| **All connections kept, in 29 MiB** | 18% | 7 |

The fixed subset was built first, on the wrong guess. Keeping every connection costs the same CPU
time as a relay and adds no failure mode, so the relay was not built: a paused relay would make
seven healthy holders look unreachable. The price is slots that are 5% smaller at 256 MiB. Budgets
under 85 MiB or over 600 MiB lose nothing.

With less memory, more than about 1,000 workers or a hard open-file limit under 8,000, the same code
is the fixed subset: a full pool refuses a connection and evicts none. A relay is worth building
only for those cases.

Real processes, 192 workers, 1 GB of scan events in 960 ranges (184,000 requests), hosts emulated by
network namespaces on one bridge, one run each:

| Hosts | Memory | Connections | Reduce phase | CPU seconds | Median peak RSS |
|---|---|---|---|---|---|
| 1 | 256 MiB | Unix, all kept | 1.9 s | 38 | 29.7 MiB |
| 16 | 256 MiB | TLS, all kept | 5.3 s | 112 | 35.5 MiB |
| 16 | 64 MiB | TLS, about half kept | 8.0 s | 178 | 28.9 MiB |

## Decisions that follow

- **Same host.** A holder also listens on an abstract Unix socket whose name derives from the
  secret, its worker id and its port. A reducer tries that first, which needs no host detection.
  Both sides check the peer's user id, and the reducer sends a token derived from the secret. Ranges
  of 64 KiB or more go through `sendfile`; smaller slices share one write.
- **No buffer for each connection.** If a socket accepts only part of a write, the holder reads
  those bytes from the run file again later. A blocked connection keeps no open file and, over TLS,
  one record, so paused reducers cannot take the serving buffers.
- **Corruption.** Holders do not verify whole blocks. After a checksum mismatch the reducer asks
  again with `verify_blocks`, and only the holder's own check declares a run lost.
- **Stalls.** A reducer has 8 active requests. One that is silent for 200 ms no longer counts, so
  dead holders do not hold up the others. After 1 s another copy is preferred, but only once for
  each holder: otherwise two slow holders would cancel each other's requests forever.

## 1,000 workers on one machine

`cluster --workers 1000 --memory 32MiB`, 10 GB of scan events, stable, 32 cores shared with
compilers and other tests, soft open-file limit 1,024.

| Worker priority | Wall time | Lost | Suspicions | Map attempts | Reduce attempts | Peak RSS |
|---|---|---|---|---|---|---|
| Default | 40 s | 252 | 2,199 | 3,340 | 1,142 | 36 MiB |
| Nice 12 | 21 s | 0 | 0 | 1,000 | 1,000 | 24 MiB |
| Nice 12, second run | 53 s | 0 | 0 | 1,974 | 2,008 | 38 MiB |
| Nice 12, third run | 48 s | 0 | 1,998 | 2,769 | 1,000 | 36 MiB |

The shuffle was expected to fail first, but the coordinator did. Among some 2,000 runnable threads
its fair share is under 2% of a core, for 2,700 heartbeats a second. It suspected most workers, which
doubled the load, and then workers closed their sessions because its pings had stopped. `sort` and
`cluster` now lower the priority of their workers until they weigh as much as two threads per CPU.
Workers started in another way do not get this.

In the second run no worker was blamed, but backup attempts for apparent stragglers doubled the work.
Their number had no limit at that time.

In the third run no heartbeat reached the scheduler for about 8 s, twice, while it kept ticking, so
it suspected every worker. It now suspects none while most of 64 or more workers are silent; the
20 s loss timeout still applies. The effect of that rule on this workload is not measured.

## Idle connections

Every accepted connection took one of at most 128 handshake slots, for 2 s under contention. 200 idle connections delayed a worker's peers by 10 s or more, and its runs were recomputed.

| Option | Result |
|---|---|
| More slots, or a shorter timeout | Not built: it only raises the number of connections needed, and a slot holds 64 KiB and a descriptor. |
| Evict the oldest handshake for a new one | Not built: a burst of real peers would evict each other. |
| Count only peers that have shown the secret | Chosen |

A TLS client proves the pre-shared key in its first message, and `TCP_DEFER_ACCEPT` keeps a connection in the kernel until it has data. A real peer is therefore known in the same step that accepts it. All others share 16 slots, from which the oldest is evicted. On a Unix socket, a peer can be descheduled between connecting and writing, so its user id makes it known. The tests put 2,000 silent or incomplete connections ahead of a client of the coordinator, and 400 ahead of each holder's peers.
