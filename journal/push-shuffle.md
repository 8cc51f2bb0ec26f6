# Pull or push shuffle

## Problem

A reducer pulls each window with one request per holder. A job of 500 GB on 1,000 workers has 7,000
windows, so it makes seven million requests of about 14 KB of compressed scans. No shuffle byte moves
until the last map ends. A push shuffle sends blocks while maps run, in fewer and larger requests,
but writes them to scratch a second time and fixes the placement of reducers before the range sizes
are known.

## Options

Commit fac2cd0 has both shuffles; the next commit reverts it. `RANGESORT_PUSH_SHUFFLE=1` on the
coordinator selects push, which adds about 780 lines:

- Each worker owns an equal share of consecutive predicted ranges.
- One sender thread per worker visits the owners cyclically over the fetch connections, 12 at a time.
  A request carries the owner's part of every run that finished since the last visit, so requests
  grow when the network lags. Maps do not wait for it.
- The owner appends the blocks unchanged to one file and keeps their index in memory.
- A reducer runs on the owner. It waits until all runs have arrived or no byte has arrived for
  0.5 s, reads them locally, and pulls the rest. Windows end at owner boundaries, so only the part
  of a range that rebalancing moved is pulled.
- The ranges of a lost owner are assigned first. Only an idle worker takes a live owner's range.

Maps keep their own copy. Without it, a lost owner takes a part of every run with it, and every map
reruns. Pushing to two owners instead would double the bytes on the network. Neither variant was
built, nor was one file per partition at the owner, which would make a reducer's reads sequential.

## Measurements

`bench/compare_shuffles.py` in that commit alternates the two, three times each, and verifies every
output. A kill removes one worker and its scratch when 30% of the phase's tasks are complete. The
machine had 32 vCPUs and other load (load average 45 to 185), so differences of 10% in time mean
nothing. A host in C to E is a network namespace with two cores, TLS, and a link limited to 170 MB/s
each way. Files are in tmpfs, except in B. The measured build predates direct I/O for input and
scratch.

| Setup | Hosts | Workers | Input | Runs x ranges | Bytes per pull request |
|---|---|---|---|---|---|
| A | 1 | 32 x 96 MiB | 5 GB | 192 x 160 | 1 MB; hot-parcel 110 KB |
| B | 1 | 32 x 256 MiB | 10 GB on disk, warm cache | 128 x 128 | 2.4 MB |
| C | 4 | 12 x 96 MiB | 1.5 GB on MinIO, over the same links | 60 x 48 | 2.6 MB; hot-parcel 290 KB |
| D | 16 | 128 x 24 MiB | 3 GB, not over the links | 512 x 384 | 14 KB, most with a handshake |
| E | 16 | 128 x 96 MiB | 5 GB, not over the links | 256 x 896 | 9 KB, connections kept |

Times are all three runs, sorted. CPU (coordinator and workers) and link bytes (sent plus received)
are medians, as pull / push. "Pulled" is the share of the data that reducers read from run files in
push mode, their own worker's included.

| Setup | Kill | Pull, s | Push, s | CPU s | Link GB | Pulled |
|---|---|---|---|---|---|---|
| A, uniform | none | 1.6 1.7 2.6 | 2.3 2.4 2.5 | 39 / 60 | | 9% |
| | map | 1.7 1.8 2.0 | 2.4 2.4 2.6 | 39 / 45 | | 10% |
| | reduce | 1.9 1.9 2.0 | 2.3 2.7 2.9 | 43 / 62 | | 9% |
| A, hot-parcel | none | 1.2 1.7 2.3 | 1.3 1.4 2.5 | 28 / 27 | | 11% |
| | map | 1.3 1.5 2.3 | 1.4 1.4 2.1 | 27 / 28 | | 15% |
| | reduce | 1.4 1.5 2.3 | 1.4 1.7 2.2 | 30 / 27 | | 12% |
| B, uniform | none | 6.0 7.6 11.0 | 8.6 10.0 10.3 | 43 / 52 | | 3% |
| C, uniform | none | 8.0 8.9 9.7 | 7.5 9.1 9.8 | 13 / 15 | 5.29 / 5.29 | 8% |
| | map | 8.4 8.5 9.4 | 8.2 8.5 8.8 | 13 / 16 | 5.35 / 5.59 | 22% |
| | reduce | 8.3 8.5 9.9 | 9.1 9.3 9.3 | 14 / 17 | 5.55 / 5.59 | 14% |
| C, hot-parcel | none | 5.5 5.6 6.8 | 5.5 5.5 5.6 | 8 / 11 | 3.28 / 3.28 | 8% |
| | map | 5.3 5.6 5.6 | 5.5 5.5 5.7 | 9 / 10 | 3.34 / 3.35 | 22% |
| | reduce | 6.2 6.3 6.7 | 6.1 6.4 6.6 | 9 / 10 | 3.49 / 3.44 | 14% |
| D, scan-events | none | 3.2 3.3 5.3 | 2.3 3.1 3.7 | 70 / 53 | 1.47 / 1.65 | 19% |
| | map | 2.7 3.2 5.8 | 2.7 3.1 4.8 | 71 / 56 | 1.47 / 1.64 | 18% |
| | reduce | 3.7 4.0 8.8 | 1.8 3.2 3.5 | 73 / 54 | 1.47 / 1.57 | 13% |
| E, scan-events | none | 3.5 3.5 5.9 | 2.8 2.9 3.4 | 83 / 69 | 2.06 / 2.43 | 21% |
| | map | 3.1 3.8 3.9 | 2.8 3.0 3.3 | 77 / 68 | 2.06 / 2.34 | 18% |
| | reduce | 3.7 4.0 7.5 | 2.8 2.8 2.9 | 85 / 62 | 2.07 / 2.31 | 15% |

- With large requests, push only adds the second write: 15 to 55% more CPU on incompressible data on
  one host (A, B), and about 30 to 40% more time.
- Where input and output share the links, the times are equal (C). Push moves 2.1 s from the reduce
  phase to the map phase.
- With small requests and CPU as the limit, push wins (D, E): it uses 12 to 27% less CPU. In E that
  is 0.12 ms for each pull request.
- Seven million such requests are 850 CPU seconds, or 3.3 s on 256 cores, in a job whose storage
  traffic alone takes over 100 s. This is a projection: push was not measured on real hosts.

With push on, 83 of 92 tests of worker loss, skew and damaged runs pass. The other nine assert the
exact rerun counts or fetch retries of the pull shuffle. The experiment does not count pushed bytes
against `--scratch-limit`, nor its index and send buffers against `--memory`.

## Wrong guesses

- *Push hides the shuffle behind the map phase.* Links are full duplex. A map receives its input
  and a reducer sends its output, while the shuffle needs both directions. In either phase it
  competes with one of them, so the busier direction carries the same total.
- *Push moves the same bytes.* It moved 7 to 18% more in D and E. A range that is rebalanced, or that
  an idle worker takes, is pushed and then pulled.
- *The second copy saves map reruns.* The lost worker is also an owner, and its unfinished ranges
  need every run, its own included. Other reducers do not wait for the reruns: a kill in the reduce
  phase cost push no time in D and E, but about as much as pull in A and C.

## Decision

Pull. It is faster on one host, equal where the network is the limit, needs half the scratch, and
leaves the placement of reducers free. Push needs all of the pull code as its fallback. It wins only
where requests are near 10 KB, which takes many workers with little memory: a request is one compressed
window divided by the worker count. Reconsider it if a profile of a real job shows that the cost per
request dominates.

On 128 VMs that cost did dominate, at about 2 ms per request, so the projection above was far too
low. We cut the request count instead (`holder-count.md`). Push was not run on those VMs, and might
still win there.
