# Which storage errors to wait for

## Classification

| Error | 1.0 | Now | Why |
|---|---|---|---|
| MinIO's 500 with `no space left on device` | Retried for 15 minutes | Fails | Only the message tells it from other internal errors. Confirmed with MinIO on a full 60 MB tmpfs. |
| `InvalidAccessKeyId` for a renewable session token | Fails | Waits | MinIO forgets an expired token. Without a token, the key is mistyped. |
| `EIO` on durable storage | Fails | Waits 30 s | A mount that fails over and a bad sector give the same error. |

For `EIO`, retrying inside the call was rejected: a failed `fsync` cannot be repeated, and another worker may have a healthy mount. Deciding by file system type was rejected because `statfs` fails during the same outage. The error is reported as transient until a process has seen it for 30 s, and the scheduler retries.

## A stalled lease

A request may stall for 15 s before it is retried, and a standby waits for 3 s. A short first timeout was rejected: on a store that is only slow, it discards progress and makes every append later. Instead a second request starts after 0.5 s, and the first to answer wins. The check for a takeover request precedes every eighth append, so it is hedged too. Either PUT may find the other's object, so a refusal is followed by a comparison of the content.

## Throttling

Each request had its own backoff, so the rate grew with the number of threads. With all input reads refused, one worker of 1.0 sent 53 requests between the second and the sixth second. One interval per process now doubles on a refusal, up to 0.5 s, and shrinks by an eighth on a success. Processes converge on a store's limit without coordination. Log appends bypass the interval. MinIO's `SlowDownRead` and `SlowDownWrite` do not count: they mean lost quorum for some objects, and would slow the reads of all others.

## Several addresses

New connections go to the address that failed longest ago, and a connection attempt that is 250 ms late is joined by one to the next address. Rotating through all addresses was rejected: it keeps returning to the broken one.

## Credentials

1.0 treated any refusal as transient if the credentials file had changed. That rule would retry `AccessDenied` without end for a role, since every fetch returns new keys, so credentials with an expiry are fetched again only for the codes that mean expiry. Renewal has its own thread, because a slow token service must not delay the lease. An instance's role is used only for Amazon's endpoints: otherwise a forgotten variable would send its token to another store.

## An outage or an unreadable file

`--max-bad-files` must omit a file with a bad sector, and no file that an outage hides. Both give `EIO`. Revoked credentials and a forbidden object both give 403.

| Rule | Result |
|---|---|
| Two hosts fail | An outage hits both. The audit lost 4 of 12 intact files. |
| `EIO` in several files fails the job | It omits the last unread file of a prepared job, and fails on two bad sectors. |
| Other maps succeed meanwhile | Not built: the last map has no others, and one split may hold all files. |
| **A reference file can be read before and after the failed read** | Chosen |

Only the retries of a map that found a file unreadable get references, so other maps read nothing more. The read before matters because an outage can end between the failure and the read after. A reference must be on the same file system or bucket, and its first pages are evicted from the page cache. The candidates are at distances 1, 2, 4 and so on in input order, so the scheduler needs no list of readable files. The coordinator applies the same rule to the heads that a listing reads.

Without a reference, the job fails and can be resumed. That includes a job of one file, where an omission could only publish an empty output. A preparation still omits the file, because the next command reads it again. An outage of one server of a striped file system looks like bad sectors, so since [bug 54](bug-054-partial-outage-omits-files.md) `EIO` omits no file. No test shows the eviction's effect: that needs a device that fails while its pages stay cached.

## Exact rules of retries and cached listings

As of release 2.0; from `docs/storage.md`.

- Connection or server error, truncated reply, or a stall: The request is retried for 30 s, or 3 s if the endpoint has never replied. Then the task is retried for 15 minutes.
- A gateway's own page: without a request id, a 404 without an S3 error code, a 200 with HTML or without an ETag, or for a read of records any status without such a code but 401, 403, 412 and 416: The same
- Throttling: The same, with up to 0.5 s between a process's requests
- A GET or HEAD has no first byte after twice the recent 90th percentile, and at least 0.25 s: It is sent up to twice more, and the first reply is read. That adds at most 10% to the reads.
- A state log write is 0.5 s late: It is sent again, so that no standby takes over.

A request has *stalled* after 15 s without progress, and its retry on a new connection after 60 s. An upload gets up to 60 s if it is a process's first, or if recent ones were slow. A conditional write always gets 60 s, because MinIO may store only part of an abandoned one.

A cached listing can lack new input. On sshfs, the coordinator waits 21 s, the default timeout of the cache, and then until each directory's listing comes from the server. It opens each named file, which renews its attributes. Concurrent commands for one directory take turns. `late_files`, `changed_files` and readers' globs may be that old.

It refuses a directory on sshfs whose cached listing does not expire in a further 65 s, and any `fuse.*` type but bindfs, ceph-fuse, encfs, fuse-overlayfs, glusterfs, gocryptfs, juicefs, mergerfs, squashfuse and unionfs. `--include MOUNT_POINT` accepts a mount whose listings are current. A cache beneath an accepted mount, or in one of the plain type `fuse`, is not detected without a checksum file.

- Cloudflare R2 needs parts of equal size, which are smaller. Another store gets them once it has refused a worker's upload with `InvalidPart`.
- A worker too small for a 5 MiB part writes each file with one PUT. The job then gets more ranges, or is refused if its options fix them.
