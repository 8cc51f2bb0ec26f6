# Overlapping the coordinator's waits

## Problem

On 128 VMs with 1,000 workers, the main job took 41.6 s, and for about 6 s of them nearly all cores
waited for the coordinator. A log of its requests showed:

| Seconds | Wait | Cause |
|---|---|---|
| 0 to 0.7 | Submission | Ten requests in sequence |
| 0.7 to 2.3 | No map runs | A write of the state log took 0.9 s beside the sample's reads. The probe and the marker then took 14 requests. |
| 15.2 to 17.2 | Seal | 0.8 s of CPU for digests and duplicates, then a listing of 1.0 s. Rebalancing ended 0.1 s before it. |
| 38.7 to 41.1 | Commit | 0.3 s for digests, two listings of 0.7 s, the decision, 0.4 s to build the metadata, and 12 requests |
| 41.1 to 41.6 | Cleanup | The log, and four requests |

A wrong guess: that round trips decided, at 0.2 s each. That store is idle in these seconds, and answers in 15 to
50 ms. Pages of listings (0.1 to 0.45 s), the coordinator's CPU time and its host's link decide. Trips decide on a
distant or busy store, and for small jobs.

## Changes

Trips are counted in traces of one job behind a proxy.

| Change | Gain by itself |
|---|---|
| The output's HEAD and its listing are concurrent | 1 trip each in the submission and the check |
| An input's prefix and name are listed together, and the bucket's versioning is read during the search for checksum files | 2 trips in each listing of the input: three in a job |
| The probe's upload runs beside its PUTs, the marker beside its deletions, and the search for unlogged publications beside both | 7 trips instead of 14 before the first map |
| The metadata files, and the manifest's upload and permit, are concurrent. So are the two checks before the completion, and the marker's deletion and the confirmation after it. | 8 trips instead of 13 |
| The cleanup lists while it reads the manifest, and its listing shows the input lists too | 2 trips instead of 4 |
| The seal's and the commit's listings request all pages at once (`storage/parallel_listing.h`) | 1 round instead of 3 pages for 2,004 ranges, and 2 instead of 23 for 22,000 (calculated; see below for the VMs) |
| Duplicates are sought during the seal's listing, up to 5,000 files | 0.27 s of CPU leave the critical path here, and about 0.5 s on the VMs (calculated) |
| The check packs the input's digests only if a file is late | 0.05 s of CPU here, and about 0.25 s on the VMs (calculated) |
| New cuts go at once only to workers with a map, and to the others at 4 MiB a tick | A quarter of the bytes precede the first maps' writes, with 250 of 1,000 workers mapping (calculated) |
| The ranks go at once only to holders. The others get them with the locations, which no longer wait for the seal's record. | 17 instead of 66 MB precede the first query, for 8,300 runs (calculated) |

With 0.1 s for each request of the coordinator, state in the store, 8 files and 8 ranges, three runs each:

| Build | First map ends | Return after the last read-back | Whole job |
|---|---|---|---|
| Before | 3.25, 3.26, 3.26 s | 2.92, 2.90, 2.70 s | 6.99, 6.96, 6.75 s |
| With the first six changes | 2.19, 2.23, 2.30 s | 1.85, 1.81, 1.89 s | 4.79, 4.77, 4.94 s |

Of the remaining 48 trips, about 20 are the state log's.

With 50,000 files and 2,004 ranges, on a busy machine and a MinIO of four threads, one run each: 3.4 instead of 8.4 s
from the last map's read to the first reduce's PUT, and 8.0 instead of 11.0 s after the last read-back. The store's
CPU then bounds the listings. It also got a hedge for a quarter or more of the concurrent pages.

The order that the commit's safety needs is unchanged: the permit precedes the listing, the decision the publication,
the upload's creation the permit's HEAD, and all of these and the metadata precede the completion, which follows its
own check of absence. The fault point `publish.manifest` is now just before that check.

A listing in parallel counts only if each page ends at its expected key, with the keys before it in order. Otherwise
the caller lists in sequence, so a store that ignores `start-after` or has no order loses one round and no key.

## Not built

| Option | Why not |
|---|---|
| Maps before the probe has ended | Unsuitable storage is refused before any work. |
| The input list written during the reduces | Its presence is the only trace of a publication that a restored log lacks. The checksums alone gain nothing, since both uploads are concurrent with the manifest's. |
| The input list built during the check | About 0.3 s on the VMs, for a copy of up to 400 MB that is held across operations |
| The check during the read-back | A file that vanishes in those seconds would be published. |
| Read-backs on hosts that still reduce | In the VMs' timeline, 481 of 2,004 ranges were read when the last reduce ended. The idle seconds before that were reducers waiting for a killed worker's runs, and the true tail was 1.5 s. |
| A sample of fewer files. Each head costs MinIO a block of 1 MiB. | It may gain 0.5 s where all files have the same keys, and lose as much in the reduces where they differ ([cuts.md](cuts.md)). Not measured. |
| The query of the hints names the job's cuts instead of repeating them | About 14 MB, or 0.1 s, by calculation |
| Concurrent pages in the submission's listing | No key is known yet. 50,000 files still take 50 pages. |
| Fewer rounds of rebalancing | `rebalance_benchmark` with the main job's counts takes 4 to 6 rounds, 30 to 60 MB of queries and up to 0.3 s of CPU, also with one key for half of the records. Rounds without many cuts cost only a trip. |

## What failed

**On 128 VMs the first version showed no gain**: 59.4 s against 57.8 s, in one run each on a slower cluster. Its pages
had 350 keys, and the seal's eight took 1.4 s, against 0.7 s for two serial ones. Each request makes a distributed MinIO
read the directory on all its erasure sets, on the CPUs of the coordinator's host, and the slow pages got 12 hedges. Pages
now have 900 expected keys, and a listing that no lease awaits is hedged only after 2 s. That also delays its recovery
from a stalled server by up to 2 s. The final version [gained about 1 s](time-profile.md#old-against-new) on VMs. The run with 50,000 files preceded it.

Seeking duplicates during the listing of 50,000 files raised the coordinator's memory from under 1,024 to 1,406 bytes
for each file, which is why that is limited.

A publisher with a recent listing no longer reads the manifest twice. The first version of that shortcut tested only
for the listing's expiry time, which a repeated check carries too, so that check published. The 458 process tests of the commit passed;
the simulator showed a publication without a commit record in over 1% of its seeds.

## What stands in the way

By calculation from the first table: the first write of the log under the sample's load (0.9 s), seven rounds of
rebalancing (over 1 s), building and sending 35 MB of metadata (0.6 s), and the three barriers of the log.
