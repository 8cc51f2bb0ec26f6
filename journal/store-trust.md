# What to believe of a store

## A conditional PUT without read quorum

Leadership and the commit rest on `If-None-Match`. MinIO treats an object that it cannot read as absent ([issue 21603](https://github.com/minio/minio/issues/21603)). With 16 drives, it reads an old object from 12 and writes a new one to 9.

Eight MinIO processes (release 2025-01-20) of two drives each, three of them killed:

| Request | Existing object | Absent object |
|---|---|---|
| GET | 503 `SlowDownRead` | 404 |
| Listing | Listed | Not listed |
| Conditional PUT | **200, replaced** | |

On that store, a leader was paused until its standby took over, and resumed after the kill. 1.0 overwrote 1 of 5 segments and stopped with `corrupt state log`. With the change, none of 6 was overwritten, and the old leader became a standby when the drives returned. One run each; the test suite models these replies with a proxy.

| Option | Result |
|---|---|
| The log requires a 404 only if its last append is old | Not built. It needs a clock in the log, and a second mechanism for the manifest. A coordinator started without `--standby` takes over at once, so no age is safe. |
| Read back after the PUT | Not built: the successor's segment is already gone. |
| A 404 before every attempt of every conditional PUT | Chosen: one place for the log, the manifest and retries. It adds one small GET per append. |

A GET is used because the reply to a HEAD has no error code, which the handling of expired tokens needs. If the GET took more than 2 s, the process may have been paused while the reply waited, so it is sent again; only once, or a slow store would never get the PUT. A pause between that test of the clock and the send remains, and only the store can close it.

A wrong first experiment took drives offline by putting a file in place of each directory. MinIO then answered 404 for existing objects and dropped them from listings. That models drives that lost their data, which no client can detect.

## Other things that were taken on trust

| Trusted | Now |
|---|---|
| The store decodes `aws-chunked` | The probe reads back a streamed PUT. |
| A listing holds only keys with the prefix, each with an ETag | Both are checked; cleanup deletes what is listed. |
| The directory of a late compaction still holds its log, and the stored snapshot is intact | Both are read before any segment is deleted: two GETs per 128 segments. |
| Plain HTTP delivers what was sent | Refused off loopback. Checking downloads instead was not built: a ranged GET carries no checksum. |

## TLS for the bundled store

`start_host.sh` runs alike on every host and exchanges no file. Each host therefore derives one Ed25519 authority key from the cluster secret, and issues its own certificate. MinIO has one listener, so local requests are encrypted too. The cost was not measured on VMs; `--store-tls off` keeps benchmarks comparable with 1.0.

## Access rules of a POSIX output

The commit renames a directory over the user's empty one, and range files are created in a hidden sibling, so both had the parent's rules.

| Option | Result |
|---|---|
| Stage inside the output | Not built: the output would not be empty, and the commit not one rename. |
| Give the staging directory the default ACL and group | Not built: it misses a change during the job. |
| Compute inheritance from the default ACL | Not built: it repeats the kernel's logic, and differs for NFSv4 and SELinux. |
| Copy the directory's attributes, let the kernel create the manifest there, and copy the manifest's to each range file | Chosen. Only a file that differs is changed and synced. |

A user cannot give a directory a group of which it is no member. 1.0 then silently removed the group's access; now the job is refused at submission.
