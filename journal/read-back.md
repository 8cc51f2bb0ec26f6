# A cheaper read-back

## Problem

The commit reads every range back ([bug 55](bug-055-damaged-staged-range.md)). It decoded each frame
and hashed each record, for 0.9 CPU s/GB. It read about 3 MB of frames for each request, across
MinIO's blocks of 1 MiB, and so moved 68 GB for 49.5 GB of output. On 128 VMs it took 20.8 of 84.8 s.
The last 7 s were one slow host.

## Changes

| Change | Gain by itself |
|---|---|
| Compare a hash of the stored bytes, in aligned requests of 32 MiB | 20 GB of zstd output on 32 cores: the commit takes 0.22 s, and took 0.95 on another day |
| Divide the last reads among hosts by speed (`HostBalancer`) | At most 0.8 s in the simulator's scenarios; not measured on VMs |
| Read on idle hosts during the last reduces | Simulated jobs end 0 to 12% sooner, typically 1.5%; with a slow store 3.6% later |
| `--trust-upload-checksums`, off by default | Raw to raw, 2 GB on 8 cores with a worker killed: 3.37 (worst 3.48) to 2.99 (3.14) s in three alternating runs; 160f1cec took 3.84 (3.97) |
| Wait for 256 KiB of a reply (`SO_RCVLOWAT`), and send a chunk's header with its data | Raw to raw, 2 GB: 4.11 (worst 4.25) to 4.00 (4.07) CPU s/GB in four alternating runs |

With the first three, the read-back on 128 VMs takes 3.2 s.

**The hash** is the block digest of the bytes as stored. For raw output the reducer has it already.
For zstd it covers each frame as the encoder returned it, so the read still finds a fault in the
writer's buffering. The encoder returns only frames that libzstd has written or decoded, and the writer
parses its own seek table. A file with uncompressed frames, which libzstd has not seen, has no stored
checksum. It is decoded as before, as are the files that release 1.3 accepted.

**The early reads** keep the rule that every read follows the start of the last reduce. They begin once
each unaccepted range has an attempt that has reported progress. They are discarded if a reduce starts
again, or if the last reduces outlast them by 30 s. A failed one is left to the commit.

- A host with a reduce gets none: on one machine the cores are idle for only 0.06 s of the tail.
- Reads on every free slot starved the last reduces of a slow store for 40 s. Waiting until half of
  the workers were idle did not help. One read for each host did, and cost the other scenarios little.
- The simulator counted all time with a running read against the read-back's limit, which 12 scenarios
  then exceeded, although 10 of them ended sooner. A read beside a reduce now counts against the limit
  of the rest of the job. No limit changed.

**The switch** trusts that the store keeps what it has accepted with a CRC32. Each job first sends an
object and a part with wrong checksums, and fails unless both are refused. Damage after an upload is
then found only by `verify` and the readers, so it is for a store that repairs its copies.

## What remains

One transfer of the stored output. For raw output on one machine, MinIO takes three fifths of its CPU
time. Verifying each range soon after its acceptance would hide it, but would miss damage in the hours
until the last range.
