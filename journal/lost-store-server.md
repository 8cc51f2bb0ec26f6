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
| A shorter TCP timeout in MinIO | Still rejected, since it lets a conditional PUT replace an object. |

The three were measured only together. Seconds from the cut to the job's end, with one erasure set and 480 MB, three
runs each on a busy machine. Only the commit checked these outputs.

| Output and state | Before | After |
|---|---|---|
| In a directory, so that only reruns wait | 52, 60, 56 | 34, 32, 31 |
| In the store | 70, 81, 69 | 49, 54, 57 |

## What remains

- The first GET on each server still takes 11 to 26 s.
- The state log's PUT waits 20 to 29 s, until the pings end. It [must not be abandoned](fault-costs.md).
- A server that has not found the loss yet costs its next PUT or read-back 10 s, so the commit phase took 17 to 20 s.
- A HEAD of an object that was written during the stall took 5 to 10 s.
- Nothing here was measured on separate machines.
