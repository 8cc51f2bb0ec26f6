# Bug 671: packet loss reruns intact maps

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "core-leads". A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 also listed it.

## Symptom

With 25% of the packets lost on all six hosts, 14 workers were isolated in turn, and 21 of 32 maps ran again.

## Cause

A failure counted as widespread only while most holders were unreachable at the same moment. Packet loss fails one or two connections at a time.

## Fix

`LinkMonitor` remembers for 30 s each worker to which it attributed a failed connection that then ended without a verdict. While most workers have one, no timeout of a link runs. Three runs then had no verdict, and 0, 0 and 6 reruns. The six followed a session with the coordinator that had closed, which still loses a worker's runs.

## Cost

On such a network, a link that really is broken is found up to 30 s after the packet loss ends, or after 5 minutes. A connection that fails for 6 s before most workers have shown the symptom still gets its verdict.

## Tests

- `LinkTest.PacketLossOnAllLinksCountsAgainstNobodyWhileItLasts`
- `tests/reproductions/core-leads/bug_671_packet_loss_reruns_intact_maps.py`, whose verdict depends on chance
