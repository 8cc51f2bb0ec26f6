# Idle time in the main job

## Problem

On 128 VMs, raw depot files took 1.27 F with a warm store cache and 1.46 F with a cold one; the target
is 1.25. The phases' mean CPU use did not show where the time went, so the benchmark now prints it for
each second.

## Four remedies on 32 VMs

125 GB of raw depot files, the same load for each VM; bfa6256 with switches. F was 75.7 s, of which
GET 29.7 s and PUT 42.3 s. One unverified run for each row, in this order; equal runs differ by 1 to 2 s.

| Variant | Wall s | Map s | Reduce s | Reduce tail s |
|---|---|---|---|---|
| Unchanged, cold store cache | 99.4 | 48.6 | 46.8 | 6.5 |
| Balance, order | 83.4 | 34.3 | 45.5 | 2.4 |
| Balance, order, 3 mappers, 6 reducers | 82.8 | 32.1 | 47.6 | 5.6 |
| Balance, order, one GET, 4 mappers, 3 reducers | 79.2 | 29.6 | 46.2 | 2.3 |
| Unchanged | 81.8 | 32.4 | 46.6 | 7.2 |
| Balance, one GET | 79.9 | 30.6 | 46.1 | 3.6 |
| 4 mappers, 3 reducers | 87.7 | 33.6 | 50.2 | 5.9 |
| Balance, order | 81.7 | 32.7 | 45.8 | 1.7 |
| Balance, order, one GET, 3 mappers, 3 reducers | 80.3 | 30.6 | 46.6 | 2.6 |

The tail is the time from the last range's start to the phase's end. Balance and the reducer count affect
only the reduce phase, and the others only the map phase.

| Remedy | Gain by itself | Verdict |
|---|---|---|
| **Balance:** a host gets a range only while its unfinished work is below its share of all that remains, by its speed so far | 0.9 s with 4 reducers, 3.8 s with 3; no backups | Kept: `HostBalancer` |
| **Order:** splits of similar size start in the order of their hashes, so that concurrent maps read different objects | None | Dropped. We had guessed that the parts of one file overload its erasure set. With 8 sets instead of 2, that may still hold. |
| **One GET** for each split, instead of requests of 64 MiB | 1.8 s | Dropped, as in `cluster-data-path.md`: two connections to Amazon S3 would carry only 180 MB/s for a host. |
| **More mappers** on each host, so that one reads while another sorts | None: 83% to 89% CPU, all of it overhead | Dropped; it also multiplies the holders. |

A cold store cache costs 16 s in the map phase, and 7 CPU s/GB, nearly all outside the workers. F is
measured on objects that the store has in its cache, so it leaves that out.

## What 128 VMs add

At 32 VMs the job is within 8% of F, so the rest comes from the size of the cluster. With gzip or zstd
input and zstd output, the reduce phase takes 21 s on 32 VMs and 30 s on 128. One unverified run of
`zstd` files on 128 VMs (62.7 s, F 99 s) divides as follows.

| Part | Seconds | Limit |
|---|---|---|
| List and sample, until the first map | 3.6 | The coordinator's host is at 95% CPU, mostly in the store's listing and in the network tunnel. |
| Maps | 23.5 | 94% CPU |
| Rebalancing and the seal | 2.1 | That host again: seven rounds and a listing |
| Fetching for the first wave | 7 | 125,000 TLS handshakes and the first access to each reducer's memory; then 1.5 s idle |
| The other reduces | 21 | 96% CPU, with dips to 67% |
| The last reduces | 2 | Before the balance |
| Commit and cleanup | 3.3 | Listings |

- In the dips, a few hosts had lost their runs from the page cache, and read them 3 to 6 times. Every
  reducer waited for them. See `read-cache.md`.
- A profile of two hosts in the reduce phase: tunnels 21%, zstd 16%, idle 12%, page faults 10%, MinIO 9%,
  merging 6%, decoding 3%, TLS 2%; the rest is spread over serving and system calls.
- 1,125 ranges on 3 reducers for each host, instead of 2,000 on 4, gained nothing: 31.4 s. It tripled the
  bytes read from disk.
- Not built: sending the cuts only to workers that map, a smaller sample, and opening connections during
  rebalancing. Each could save at most about 1 s.

After 24 preparations on 32 VMs, the final command took 29.9 s, 0.40 F: 6.6 s for the largest stream
of the last hour, and 21.1 s for the reduces.

## 96 VMs

375 GB of raw depot files, with F at 77.7 s. The series ended after one unverified run of each build, and
their store caches differed, so the wall times cannot be compared.

| Build | Store cache | Wall s | Map s | Reduce s | Reduce tail s | Read from scratch disks | Mean read |
|---|---|---|---|---|---|---|---|
| bfa6256 | Warm | 93.1 | 37.1 | 51.3 | 6.2 | 34 GB | 140 KiB |
| 5bb761d | Cold | 109.8 | 52.3 | 50.5 | 1.8 | 18.5 GB | 112 KiB |

The larger read cache (`read-cache-size.md`) therefore did not raise the mean read on VMs. Half of those reads
were disk probes: `read-cache-probes.md`.

## One machine, release 2.0

20 GB of gzip files to zstd on 32 Zen 3 vCPUs, with a worker killed: one run of 4.82 s. The cores' work, with the store's, is 3.7 s. None of these waits was shortened.

| Wait | Seconds | Why it stays |
|---|---|---|
| The plan waits until no worker has joined for 300 ms | 0.19 | Only a new cluster pays it. A plan for the first few workers would cost more. |
| Listing, and maps that wait for the sample's cuts | 0.06; about 0.1 | Without cuts, a quarter of the runs would have blocks that every reducer divides. Not tried. |
| The largest streams | About 0.3 | [long-streams.md](long-streams.md) |
| Four rounds of rebalancing, and the seal | 0.09 | |
| The read-back, at half of the cores | 0.16 | [read-back.md](read-back.md) |
| Check, publication and cleanup | 0.14 | Each step is a request that follows the previous one. |
