# Telling a busy holder from an unreachable one

## Problem

In 1.0 the thread that read a run also answered its requests, and three seconds without a byte were
reported as unreachable. Slow disks therefore looked like a network cut: with no fault at all, 450
of 896 maps reran on 16 VMs, and a 40 s stall of 100 holders caused 2,700 reruns. A reducer that was
itself cut off had as few as 6 requests open, so it blamed healthy holders a few at a time.

A holder was silent in four ways: a request behind a stalled read was not even read; a response
stalled in the middle of a block; a partial write needed the disk again, since no connection owns a
buffer; and at the connection limit, peers waited in the listen backlog.

## Options

Only the last was built. The others were judged by the costs in `connections.md`.

| Option | Why not |
|---|---|
| A probe on a second connection | A handshake of 0.9 ms or a session of 14 KiB for each waiting pair, added exactly under overload. It says nothing about the first connection, and waits in the same backlog. |
| One thread owns the sockets, and others read the disk | Two thread switches for each chunk, all encryption on one core, no `sendfile`, and a buffer for each read in flight |
| A confirmation in place of a slice header | A stall within a slice stays silent. Closing the connection then never finishes a slice whose every read is slow. |
| **Frames, and confirmations from the accepting thread** | Chosen. The serving threads work as before, and take a connection's lock only around socket calls. |

## Details

- A confirmation can only go between frames, so finishing a frame must not need a disk. A TLS frame
  is one record, and a blocked connection keeps that record: 16 KiB more.
- The same on Unix sockets would mean eight times the writes and no `sendfile`. Frames stay large
  there, and silence within one is ignored. No network can cut such a socket, and the coordinator
  sees a paused holder by its heartbeats.
- Connections are scanned only if their serving thread has spent 60 ms on one batch of events.
  Otherwise 1,000 workers on one machine would poll 4 million sockets a second.
- A listen backlog that has lasted 500 ms is answered with a refusal. Refusing at once would turn
  every short burst into repeated handshakes.
- With no sign of life from anyone for 750 ms, one reducer of a worker asks up to 256 holders at
  once. A request takes a block buffer only with its first byte, so it costs just its TLS session:
  250 unanswered handshakes raised the peak RSS of a test process from 7.3 to 18.1 MiB.
- Silence is summed in steps of at most 250 ms, and a step of 1 s or more adds none. The first
  version added 250 ms for such a step too, and a test with a reducer that runs once in 3 s then
  reported its holder after 36 s.
- A reducer no longer leaves a stalled holder by itself: the other copy may be as slow, and the
  coordinator can compare them. It follows the location table. If a failure has sent it to a later
  copy that stalls, it retries the earlier ones after 1, 2, 4, ... s. Without that, one connection
  error would tie it to a dead disk; without the doubling, a slow copy would never finish.

## Cost

`bench/micro/fetch_benchmark`, pinned to 2 cores of an otherwise idle AMD EPYC VM, three alternating
runs of 9f56bb4 and 72c66b5. CPU microseconds per request of 4 slices: median and range of six
values, since the benchmark's 32 connections are persistent in both of its modes.

| Slices | Without frames | With frames |
|---|---|---|
| 5 KB, Unix | 43 (38 to 46) | 44 (40 to 54) |
| 5 KB, TLS | 97 (74 to 111) | 79 (77 to 98) |
| 1 MB, Unix | 1,427 (1,295 to 1,498) | 1,472 (1,426 to 1,498) |
| 1 MB, TLS | 7,293 (6,978 to 8,566) | 7,443 (7,272 to 7,644) |

Every median lies within the range without frames.

## Limits

A reducer reads its own worker's runs on its own thread. A stall of that disk blocks it, so that it
neither yields nor changes copies, and those reads are not in the heartbeat's serving totals.
