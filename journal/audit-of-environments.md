# Audit in real environments

A model that wrote none of the code tested the manual's promises where [the last audit](audit-of-promises.md) had not.
It then fixed the defects itself, so the fixes have had no second reader. Its driver is not in the repository.

## Method

A *history* is one day of `rangesort-nightly` on 2 to 4 workers and usually two coordinators: preparations while
files arrive and change, the night, and late files. Most histories kill, wipe and pause processes for 1 to 25 s. Delays
at the listing, the seal and the commit often trigger such a fault. The driver records each
command, reply and fault. Each record names its file and version.

| Promise | Check |
|---|---|
| Exactly the input, in stable order | Each output equals NumPy's stable sort, byte for byte. |
| One version of each file, in one output | The versions in the records, and the input list |
| Exit status 0 means that the night is complete | The outputs hold every file that was complete when the command started. |
| Readers return all records, or fail after correct ones | `read` and the Python reader, during the job and merged afterwards |
| Faults only delay | Any other exit status without a changed input, or a process that exits, is a failure. |
| Unsuitable storage is refused; memory is bounded | The single trials below |

| Environment | Histories | Faults | Wrong | Failed |
|---|---|---|---|---|
| One sshfs mount for each process, default caches, before the fixes | 42 | 397 | 11 | 8 |
| The same, after them | 46 | 1,128 | 0 | 0 |
| sshfs with `dir_cache=no`; also remounts, and processes on the server | 152 | 1,934 | 0 | 16 |
| Network namespaces, POSIX or MinIO: one-way, partial and permanent partitions | 122 | 1,343 | 0 | 0 |
| A proxy that holds 416 requests or replies for 17 to 65 s, multipart uploads too | 48 | 422 | 0 | 1 |
| SeaweedFS 4.18 | 20 | 141 | 0 | 0 |
| Uploads in place: appended, preallocated, overwritten, `rsync --inplace`; raw, gzip and zstd | 66 | 704 | 0 | 0 |
| Two nightly commands and a preparation at once | 26 | 526 | 0 | 0 |

The last 64 histories ran on 4fcb8ff, with all fixes. None was wrong, and two failed: the second open item, and the
proxy's failure. There, faults kept restarting a single range; the job succeeded 20 s after the driver's timeout of 420 s.
Of the 16 failures, 8 were defect 4, 5 were defects 6 to 8, and 2 are open. The logs of one were overwritten unread.

| Single trial | Result |
|---|---|
| Nine jobs of 2.1 to 2.5 GB, whose runs are evicted continually with `POSIX_FADV_DONTNEED`; 23 faults | Equal in both readers. Peak RSS was at most 23 MiB above `--memory`. |
| `rclone serve s3` 1.73 | Refused for state and output, because it stores `aws-chunked` bodies undecoded. Its conditional writes were never reached. |
| SeaweedFS: 2,600 files with awkward names into 2 and 1,200 ranges; 8 races of conditional PUTs | Equal; one winner each |
| SeaweedFS: 52 of the S3 tests | 48 pass. Two expect MinIO's hidden prefixes, and one timed out while the store started. In the conformance test, a deleted object gives 412, not 404. |
| A full disk behind sshfs | The job fails with `EIO`, and resumes. |

## Fixed defects

The first two gave wrong results with exit status 0.

| | Defect | Now |
|---|---|---|
| 1 | On local ext4, a job overtook one `write` of 600 MB that had already set the file's times. It published both versions mixed, in 2 of 2 trials, and no later listing differed. | Each read first calls `lseek` with `SEEK_DATA`, which waits for the inode's lock. The test passes on ext4, tmpfs, XFS, btrfs and overlayfs. |
| 2 | sshfs caches listings for 20 s. Nights were "complete" without their last files, and a new leader took present files for removed. | A listing of the input first waits 21 s on such a mount. |
| 3 | The same cache made each standby see an idle leader: 11 epochs in 37 s without a fault. | A standby yields if another append wins. |
| 4 | A worker on the sshfs server saw finer times than the clients, and failed every job with `input_changed`. | Between such hosts, only the second counts. Listings are still compared exactly. |
| 5 | sshfs reports a lost race for a link as `EPERM`. Of two coordinators that started together, one exited in 31 of 60 trials. | 0 of 60 |
| 6 | A brief remount failed the job with `ENOTCONN`. | It is waited out like `EIO`. |
| 7 | While the leader was paused, `submit` took `prepared` from its predecessor, and exited with status 1. | With several addresses, a stale `prepared` or `failed` ends no wait. A real failure is therefore reported only once the log can be written. |
| 8 | A pause of 10 s during the last listing left a permanent `input_warning`. | A pause counts as one second of that timeout. |

| Option for defect 2 | Result |
|---|---|
| Only document the cache | Tried first. The default mount still lost files silently. |
| Refuse the mount | Not built: it stops jobs on input that never changes. |
| Bypass the cache | Impossible without writing to the directory. |
| Always wait on sshfs | Not built: `dir_cache=no` needs no wait. |
| Wait if a repeated listing lacks entry types, which only cached ones do | Chosen. It adds 42 s to a job on a default mount. |

## Open

- If the last listing fails or stalls once, the manifest warns for good, and that night's command exits with status 4.
- A repeated command reports `input_changed` for a file with a new inode number that it cannot read for a comparison.
- Other caching mounts are not detected. Input on `rclone mount` lacked a new file, with exit status 0. Neither is an
  sshfs mount behind a symbolic link below the input, or a longer `dcache_timeout`.
- By reading: defect 1 remains for writes with `O_DIRECT`, and for one long write on the server of a mount. sshfs has no
  change time, so it hides a rewrite that keeps size and modification time.
- A preallocated upload that stalls for a whole job is sorted with its zeros. The next command exits with status 4.

Not exercised: a memory limit that the kernel enforces, power loss, sshfs over a real network or with `reconnect`,
NFS, CIFS, Amazon S3 and Arrow readers. The histories do not bound repeated work.
