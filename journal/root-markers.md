# Root markers

## Problem

Release 1.3 kept the mounts of a coordinator in a file in its home directory, with owners, a file id, a thread that saved it again, and rules for editors (481 lines). A new container forgot them, and hosts with one home directory waited for each other's. A scratch subdirectory named its cluster only by the coordinator's address. Bugs 7, 55, 136, 165, 166, 178 and 188 remained.

## Decision

Whoever depends on a directory stores its identity elsewhere, and a mismatch means unavailable.

| Directory | Identity | Stored in |
|---|---|---|
| State | The random id in `.rangesort-root` | `--cluster-id`; one small file for each `--state` path in the home directory; a copy of that file in each scratch marker |
| Input, output | Mount point, source directory, inode number, host name | The state, before the job's record |
| Staging | Its name, which has the job's id; the change time of its parent | The job's record |
| Scratch subdirectory | Cluster id, holder's worker id and host, in `worker_id` | The leader, which a worker asks |

## Options that were dropped

None was built; each fails a scenario of the mount tests.

- **Mounts in each job's record only.** A new job would know nothing of the mount that last night's job used, and a glob would silently lack that depot. The state has one list instead, which also holds a leader's unused mounts. `--forget-mount` removes an entry.
- **Passing the mounts to each storage call.** The checks sit between `open` and `mkdirat`, and inside the listing, where `--exclude` can skip an absent mount. So one set for each process remains (`expected_mounts`), and the wrapper that classifies errors (`checked_storage`).
- **Nothing in the home directory.** Safety would need `--cluster-id`: a plain restart would create a second state beneath the mount point.
- **Always expecting the saved id.** `rm -r` of a `cluster --directory`, or a state in `/tmp`, would then hang the next start. Only `--cluster-id saved` does that. The package sets it, because no id exists at its installation.
- **Names of entries as a directory's identity.** An uploader that creates `night/` beneath the mount point would pass. An inode number is equal through NFS and bind mounts, and differs for a bare mount point. FUSE invents its own, so there the old rule for another host remains: not empty.
- **Deleting `uncovered_directories`.** An input can hold no marker, and a file server's unmounted disk changes no mount table. The change time is the only evidence, and it needs no stored state.
- **An absent staging directory is always an outage.** An operator who deletes it, or its parent, would stall the job for good.
- **A worker adopts all free subdirectories.** The first of several restarting workers would take all runs, beyond its `--scratch-limit`. It takes one, and deletes from the others.
- **Asking the leader at every start.** Each start would cost a log write, and a bad `--scratch` would be reported only once a coordinator runs. A worker asks only if the subdirectory was last used under another address or host.

## Cost

One read of the marker for each takeover, and one log record at a first election and for each newly used mount. Entries of unused mounts are never pruned, and take about 100 bytes each. The 481 lines of the known mounts became about 600, with the state marker and the functions that datasets share. So the code is not shorter, but has no thread, no editing and no owners by address. Autofs and real NFS were not tested.

## Exact rules of recognition

As of release 2.0; from `docs/storage.md`.

| Directory | Recognized by | Recorded in |
|---|---|---|
| State | The cluster id in its `.rangesort-root` | `--cluster-id`; `~/.local/state/rangesort/cluster-HASH` for each `--state` path; the workers' scratch |
| Input, output | Its mount points | The state, before a job is accepted |
| Scratch subdirectory | The cluster id and the worker id in its `worker_id` | The coordinator |

**State.** With `--cluster-id ID`, a coordinator waits for the state that has this id, and creates none. `--cluster-id saved`, which the package sets, names the id that this host last found there. Without the option, it waits only while a mount that held the state is absent. Without a lasting home directory, as in a container, it learns of that mount from the first worker that rejoins, and then waits. If the workers' scratch is new too, or the mount is FUSE, only `--cluster-id ID` tells an absent state from a new cluster. To start a new cluster instead of waiting, do what the message says. Include `.rangesort-root` in a backup.

**Input and output.** A mount that a job has used is expected on every host. It is present if its path is mounted from the same source directory, or shows the same directory by inode number, as on the file server itself. On FUSE, another host needs only a directory that is not empty. A mount that a leader had but never used is expected on every host too, while its mount point is empty or missing. No record covers any other mount, so name all in `RequiresMountsFor`.

A job also waits if its input files or its staging directory vanish and leave an empty directory that is older than they are, as when a file server's own disk is unmounted. `--prepare` changes nothing while a URL that had files matches none, until the other input exceeds the prepared size.
