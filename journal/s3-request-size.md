# Request sizes on S3

## Problem

The first job on 16 VMs with distributed MinIO (62.5 GB of scan events, 128 workers) was still
running at 192 s and 97%; the floor was about 90 s. Workers spent 94% of their task time waiting
for the store. MinIO and the network used most of the CPU, rangesort 16%. On a single MinIO server
none of this had shown.

## Measurements

A script sent requests of one kind from all 16 VMs for 7 s. MB/s per VM, typical of one run:

| Request | Streams per VM | MB/s |
|---|---|---|
| Multipart, three parts of 8 MiB (close to what we sent) | 8 | 34 |
| PUT of 8 MiB | 16 | 47 |
| PUT of 64 MiB | 16 | 87 |
| PUT of 64 MiB | 4 | 94 |
| GET of 8 MiB | 16 | 98 |
| GET of 16 MiB (what we sent) | 32 | 119 |
| GET of 32 MiB | 16 | 137 |
| GET of 64 MiB | 4 | 151 |
| GET of 64 MiB | 16 | 38 |

Every request reads or locks metadata on the 16 servers of an erasure set, and costs about as much
as 6 MB of data. The last row repeated; too many bytes in flight make the store collapse.

## Options for uploads

- *Larger upload buffers.* A 64 MiB part would take a quarter of the budget for each slot.
- *Merge twice*, first for the checksum header and then for the body. It doubles the merge's CPU.
- *Stream the window while it is merged*, with the CRC32 as a trailer. The window is still in the
  slot, so a retry merges it again and needs no buffer. Chosen. A range of one window is a single
  PUT, which also saves four metadata requests. The price: a complete file can appear before
  `finish()`, and merge and upload overlap only through the socket buffer and the other slot.

## Results

The three changes were measured in one run, but each affects a different phase.

| Change | Phase | Before | After |
|---|---|---|---|
| Streamed uploads | `generate` | 121 s | 43 s |
| Streamed uploads | Reduce | over 116 s | 56 s |
| GETs of 32 MiB, from objects of one part | Map | 65 s | 47 s |
| One sample extent per split instead of four | Sample | 11.6 s | 2.5 s |

`verify` of 500 GB sent 11,000 HEAD requests from the client. Listing the two directories instead
took it from 144 s to 81 s.

## Stores that need equal parts

Cloudflare R2 refuses to complete an upload whose parts differ in size, so a job with multipart ranges failed after its maps. The remainder of a window must wait in the buffer, so an equal part cannot exceed the buffer, which the first table shows to be slow elsewhere. Equal parts for all stores were therefore rejected, and so was a probe, which would upload over 10 MiB for each process. A client uses them if its endpoint is in R2's domain, or after a completion of several parts gave `InvalidPart`; that task is then repeated. Only a proxy with R2's rule was tested.

## Wrong guesses

- The kernel had been under TCP memory pressure for 22 s, so we capped socket buffers at 512 KiB.
  The pressure disappeared and the job time did not change (106.8 s against 106.5 s).
- A 15 s stall timeout suited 7 MB parts. With whole windows it abandoned uploads that an
  overloaded store would have finished, so uploads now wait 60 s.
- The first floor used 32 MiB objects and gave 72 MB/s for PUT. That flattered us; it now uses 64 MiB.

## What a raw job makes MinIO do

20 GB on 32 Zen 3 vCPUs, one run with a worker killed: 9.6 s, of which reduces take 5.3 and the read-back 1.5. MinIO
takes 8.6 CPU s/GB and rangesort 4.1, and 27 cores are busy. The uploads alone cost it 6.1.

In a profile on the Xeon, MD5 is about half of MinIO's time outside the kernel. Copies and its bitrot hash are most
of the rest, and our CRC32 is under 2%. Payloads are already unsigned, and a range is one PUT. MinIO computes MD5 for the
ETag unless its operator passes `--no-compat`; we know of no header that avoids it without encryption. So no change
of the requests was made, and the target of 7.8 s is missed.

Not built: hashing a GET as it arrives, for an estimated 0.2 CPU s/GB. A repeated or hedged request writes the buffer
again, and a reply's version is checked only at its end.
