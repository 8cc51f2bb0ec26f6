# Reads after the silent loss of a store server

## Problem

On 128 VMs, a job of 45 s took 110 s when one host was lost with its MinIO server. Reruns of 1 s took up to 56 s, and
all reducers waited for them ([time-profile.md](time-profile.md)). [fault-costs.md](fault-costs.md) had put the store's
own stall at 24 s.

## Reproduction

16 network namespaces with limited links each had a MinIO server (release 2025-01-20) and a worker. The links of the host
with the most runs went down at 60% of a gzip job, which then took another 120 s. The new log line `slow S3 request`
showed what each rerun did, in sequence:

| Seconds after the cut | Request |
|---|---|
| 7 to 22 | A HEAD for the input's present version, abandoned |
| 22 to 60 | Its retry |
| 60 to 93 | One to three GETs of 10 s each |
| 93 to 103 | The next reduce's PUT, 10 s |

Eight servers without a job, one run, with a request every 2 s:

| Request | Answered |
|---|---|
| HEAD | All at 29.7 s, when the server gives up its pings |
| GET, the first one to three on each server | After 31 s |
| The next six to eight | After 11 s, or at once from 16 to 24 s on |
| One GET alone | After 31 s |

The explanation is inferred, not traced in MinIO. A GET uses up an idle connection to the lost host, or else waits 10 s
for a new one. Only some failed attempts mark the host as offline, and an abandoned request ends its attempt. Then new
requests are fast, but those that wait stay where they are. Our hedges were all sent in the first second, and all were
closed at the first reply or after 15 s.

## Options

| Option | Decision |
|---|---|
| A rerun tests the pinned version with a GET of one byte, and sends a HEAD only if that fails | Chosen |
| A stalled read gets another hedge every 2 s, or eight median latencies if that is more. A process sends one a second at most, outside the budget, which a silent store cannot refill. | Chosen. The 90th percentile does not serve: two stalls raise it to 10 s. |
| After a stall of 8 s, the other requests stay open for 12 s, or until their first byte | Chosen |
| Backups on other hosts | They exist, and do not help: each server finds the loss by itself. |
| A shorter TCP timeout in MinIO | Rejected, since it lets a conditional PUT replace an object. It was tried again: see below. |

The three were measured only together. Seconds from the cut to the job's end, with one erasure set and 480 MB, three
runs each on a busy machine. Only the commit checked these outputs.

| Output and state | Before | After |
|---|---|---|
| In a directory, so that only reruns wait | 52, 60, 56 | 34, 32, 31 |
| In the store | 70, 81, 69 | 49, 54, 57 |

## What remained in release 2.0

- The first GET on each server still takes 11 to 26 s.
- The state log's PUT waits 20 to 29 s, until the pings end. It [must not be abandoned](fault-costs.md).
- A server that has not found the loss yet costs its next PUT or read-back 10 s, so the commit phase took 17 to 20 s.
- A HEAD of an object that was written during the stall took 5 to 10 s.
- Nothing here was measured on separate machines.

## The store's TCP timeout

On 128 VMs, release 2.0 took 67 s with a lost host and 42 s with a killed worker. One PUT of the log waited 23 s, and 59
read-backs 10 s. No client can shorten that: a server waits for every drive of the set, and each server finds the loss by
itself. So `start_host.sh` set `MINIO_CONN_USER_TIMEOUT=3s` in commit f6c9cb62. **That was undone**, for the reason below.

Eight servers of one set in network namespaces, one run for each setting, with one request of each kind a second. The
longest wait in seconds:

| Request | Default | 3 s | 2 s |
|---|---|---|---|
| HEAD, listing, small PUT | 16 to 27 after the loss | 4.4 | 3.5 |
| PUT of 3 MiB | Over 70 | 7.7 | 5.7 |
| GET of 3 MiB, after 8 concurrent ones | 31 | 7.5 | 7.9 |
| The same, after 24 | | 14.3 | |
| A server's first large request, 12 s after the loss | 11 | 3.1 | 2.1 |

A job of 400 MB with its state in that store, cut at its first reduce, on a machine with a load of 70. Seconds from the cut
to the return of `submit`; `verify` passed, and no standby took over:

| Default | 3 s | 2 s |
|---|---|---|
| 28.6, 27.9, 28.1 | 15.4, 19.6, 8.9, 21.3 | 18.4, 18.8 |

MinIO's trace shows why the gain varies. A failed upload marks the host as offline at once. A download is instead repeated
on each idle connection to that host, for one timeout each, until they are used up or expire after 15 s. So the fast run is
the one in which every server had an upload in progress. A large cluster should have fewer idle connections to each host.

| Further option | Result |
|---|---|
| 2 s | No faster for the job, and closer to the stalls of a busy host |
| `MINIO_MAX_IDLE_CONNS_PER_HOST=2` or 4 | No effect in this release: 13 connections stayed idle. Two of the runs above had it. The first one's 8.9 s looked like a gain. |
| A GET with `versionId=null`, which might take another path | The same waits |
| Eight hedges at once, to use up the connections | Not built. By calculation it gains 2 s, and a store that freezes would get 8,000 GETs. |
| A watchdog that resets the connections to a silent host | Not built: it needs root, and a failure detector of its own. |

On 128 VMs with 3 s, one run took 68 s, beside 59 s with a killed worker: 9 s more, against 25 s on the earlier, faster
cluster. The log's PUT waited 4.7 s, the slowest rerun took 4.9 s instead of 15.6, and 9 read-backs waited 3.3 s. That build
also had the other changes of its release.

### What the timeout does to conditional PUTs

The earlier reason against it was half wrong. One server was cut off while 40 conditional PUTs waited in it, and another
server created the same keys. Replaced objects, in three rounds:

| Cut | Default | 3 s |
|---|---|---|
| 10 s | 0 of 120 | 2 of 120 |
| 40 s | 5 of 120 | |

So the default only needs a longer cut. For the state log, which always has a PUT under way, that was
[bug 853](bug-853-replaced-leader-confirms-lost-records.md), and its fix holds for either timeout. A dataset's entry or a
manifest is exposed only if the cut begins between its check for absence and its lock, and another writer takes that very
key during the cut (bug 968). With the timeout, cuts from 3 s on suffice for that, and for bug 1001. Brief partitions are far more
common than long ones, so the default would have traded lost data for about 16 s after a lost host. The manual recommends the
variable for MinIO from October 2025, which keeps the condition without a quorum.

### What stands in the way

- Downloads on a server without an upload, as above: up to 18 s from the loss.
- The locks of the lost server: [bug 678](bug-678-cut-log-put-stalls-takeover.md).
