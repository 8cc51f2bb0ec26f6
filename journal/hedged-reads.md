# Hedged reads

## Problem

With 10,000 objects of 20 KB, a latency of 30 to 100 ms and 1% of requests taking 5 s, a job took twice as long as without that tail. The target is 1.25 times. Only HEADs, the listings of the state and of outputs, and small conditional PUTs were hedged, each by a thread that slept for 0.5 s, and without a limit on the extra requests.

## Options

| Option | Decision |
|---|---|
| That thread for every GET | Not built. Two threads would write to one sort buffer, so it needs a second buffer or a handover, and it doubles the threads of a task |
| Cancel a late request and retry | Not built. On a store that is slow for all requests, it discards progress |
| More than 16 requests for each task | Not built. It shortens the job without a tail too, and each batch still waits for its slowest request |
| One thread polls up to three connections, and reads only the first reply | Chosen |

The losers' bodies are never read, so a hedge needs 16 KiB and a connection. It is the same signed request, with the same `If-Match`. A failed hedge leaves the first request running. A readable socket is not a first byte, since TLS 1.3 sends session tickets after its handshake.

The delay is twice the 90th percentile of the last 128 reads, and at least 0.25 s. A late read counts with its whole wait, so a store that becomes slow for more than a tenth of the reads raises the delay. A budget of 16 hedges plus one for ten answered reads bounds the time until then. Three requests are allowed because two would leave one of 10,000 reads late, and one late read costs this job 30%.

HEADs and the listings that a leader needs between two leases keep a limit of 0.5 s on the delay and on the wait for the pacer. They now count against the budget. A stall within their handshake or body is no longer hedged.

## Results

`bench/store_latency.py`: 4 workers of 256 MiB, with input, output and state in one MinIO behind the proxy, on a busy 32-core machine. Seconds from `submit`, in three alternating runs; each output equals the input as sorted by Python.

| Build | Without the tail | With it | Ratio of medians | Map phase, medians |
|---|---|---|---|---|
| Before | 16.9, 16.8, 17.7 | 40.8, 32.4, 36.7 | 2.18 | 9.0 and 22.2 |
| After | 16.9, 17.0, 17.4 | 17.2, 18.5, 17.6 | 1.03 | 9.0 and 9.4 |

Hedges added 1% to the requests with the tail, and none without it. Of nine other runs with the tail, six took 16.6 to 17.8 s, and three took 21.0, 21.5 and 23.5 s (1.23, 1.26 and 1.38 times 17.0 s). Each of the three had one write in the tail, and one phase that was about 4.7 s longer: commit, map and reduce. The requests were not traced.

## Writes

- The state log's conditional PUT keeps its own hedge. It is not idempotent: the second request repeats the check for absence, and a refusal needs a comparison of the content.
- PUTs of ranges, parts and checksum files are not hedged. The loser has sent its whole body, so the store applies it later, possibly after the read-back. With SSE-KMS that changes the ETag, and MinIO may write an abandoned PUT to [only half of its drives](fault-costs.md).
- A late DELETE could remove an object that was created again.

Each such write in the tail costs a job up to 5 s. A hedge for them needs a key for each request, or `If-None-Match` on every upload.
