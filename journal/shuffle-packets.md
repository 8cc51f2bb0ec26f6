# The packets of the shuffle

## Problem

On 128 VMs the main job's reduces take 18.5 s with the cores 87% busy, half of that in the network. That phase sent
154 GB, where its runs and the output's shards are about 135. [The profile](reduce-on-vms.md) of the workers is flat,
so this counts what they cause outside themselves.

## Counts

32 workers of 128 MiB share 6 cores. Each has a network namespace on one bridge with the VMs' MTU of 60,000, and all
use TLS. They sort 4 GB of `depot-files` into 128 ranges. As on the VMs, a response has about 120 KB, and a connection
carries three or four.

| For each request, in release 2.0 | |
|---|---|
| System calls on both sides | About 45, of which 10 send, 6 receive, and 15 check and read the slices |
| Time in those calls | 6% of the workers' CPU time |
| Page faults | 2, as arenas have huge pages |
| Packets | 11 |
| **Bytes that TCP sent twice** | **11%** |

The guess was that system calls or connections decide. The retransmissions were not expected: no packet is lost, and
every one was reported as a duplicate. TCP delays an acknowledgment while the receive window cannot grow, until the
application reads. A reducer that waits for a core does not read, and after two round trips the holder sends a tail
loss probe. That is its last segment again, up to 60 KB.

## Changes

One run each; repeated runs differ by about 2 MB and 1,000 packets. The slices are 493 MB.

| Change | Sent twice, MB | Packets | Kept |
|---|---|---|---|
| None | 58.2 | 43,300 | |
| `TCP_QUICKACK` after each request | 47.7 | 44,300 | No |
| A receive window of 512 KiB from the start | 5.6 | 42,600 | Yes |
| That, and `TCP_QUICKACK` | 1.0 | 45,100 | No: the packets cost about what the bytes save |
| That, and 2 MB instead | 1.0 | 45,100 | No |
| **512 KiB, and `TCP_CORK` around a chunk's TLS records** | 1.0 to 3.0 | 34,500 to 35,500 | Yes |

The records already had `MSG_MORE`, but each arriving acknowledgment flushed the partial segment.

`SO_RCVBUF` would be limited to `net.core.rmem_max`, often 208 KiB, and would stop the buffer from growing on a long
link. Setting `SO_RCVLOWAT` and resetting it enlarges the buffer without either effect. The buffer is only a limit,
and a reducer's active requests still bound the bytes in flight.

With an MTU of 9,000, a model of this exchange repeated 2.6% of its bytes before and 0.4% after. The gain is
therefore mostly one of large packets.

**No gain has been shown on VMs.** There, [turning the probes off](reduce-on-vms.md#retransmissions) changed neither
bytes nor time: 1,400 segments are a few percent of a host's traffic at most. So the guess that they explain the 19 GB
was wrong. The change stays for its fifth fewer packets, at two system calls for each chunk and connection.

## What stands in the way

- Bytes. The network and the store take 53% of the phase's cores, and the workers 36%.
- 500 reducing workers each connect to 250 holders. By the [cost of a handshake](connections.md), that is about 3% of
  the phase, and their first use of memory another 3.5%. Both could move into the idle time before the phase, but a
  worker does not know then that it will reduce. Not built.
- A sixth of a reducer's own time decodes its frames again, to verify them. That check stays.
