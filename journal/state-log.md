# Fencing in a log that is truncated

## Problem

Create-if-absent on numbered segments elects one writer, but only while no segment is deleted. Lease renewals add a segment a second, so the log must be truncated. A coordinator that was paused could then create a deleted number again and believe that it leads.

## Options

| Option | Result |
|---|---|
| One state object, replaced with `If-Match` | Not built: POSIX has no equivalent, and MinIO accepts `If-Match` on an absent key. |
| List the directory after every append | Not built: it doubles the requests of each append. |
| Never delete a segment that starts an epoch | Chosen. A stale leader's next number is its successor's first segment, so its append fails. It costs one small file per epoch. |

A paused standby can still write into the truncated part, so a takeover, unlike an append, lists the directory afterwards. A leader that appends continuously wins every race against a standby, which must read first; the standby then creates `EPOCH.takeover`, for which the leader looks every eighth segment.

## Evidence

`state_log_test.cc` interrupts an append, a takeover and a compaction before and after each storage operation, on logs of ten lengths, with an outage or with a rival that appends and truncates. A new coordinator must then read exactly the confirmed records.

The tests caught each of three planted bugs: deleting epoch segments, ignoring the listing after a takeover, and accepting an existing segment without comparing its content.
