# Deployment defaults and procedures

Each problem was reproduced by following 1.0's documents as written.

| Problem | Choice | Rejected |
|---|---|---|
| In a container, defaults came from the host: one worker for each of its CPUs, whatever the memory limit. | The lowest limit of the cgroup and its ancestors, read from the standard mount points. Default workers get half of the memory limit, because it includes the page cache. A quota is rounded up, since tasks also wait for I/O. | Refusing an explicit `--memory` above the limit: memory is touched on demand, so such a command works in 1.0 for small jobs. It gets a warning. |
| With the store down, `submit` was silent for 60 s (30 s of retries each for the input and the output), and then said that no coordinator was available. | Interim replies carry the error that the coordinator is retrying, and the client shows it after 1 s. A store that does not answer gives no error, so any listing is reported after 5 s. The final error names storage, and the coordinator's retries count toward `--connect-timeout`. | Failing at the first error: a short outage would end an unattended submission, and a throttled listing that makes progress also reports errors. |
| A drained worker left its runs, and so customer records, on a host that was about to be removed. | The worker deletes them before it closes its session, which is when it is listed as `drained`. Abandoned subdirectories go too, since no worker will remain to expire them. | Deleting at process exit: an operator who waits for `drained` could power off first. |
| The nightly script's verification read the input and the output again, twice the data of the job, and failed on a correct output whose input had grown. | It verifies the output only: the commit has already compared count and checksum with the input as it was read. `RANGESORT_NIGHTLY_VERIFY` selects the full check or none. | No verification by default: it is the only check of what the store returns before billing starts. |
| The script gave `--secret-file` to `submit` but not to `verify`. The secret can also be a key of `--config`. | It forwards the connection options, and `verify --config` reads the connection keys of a job's file. | Parsing TOML in the script. |
| `pip install` of the packaged reader needed root, because pip builds inside a source directory. | The package holds a source archive, which pip unpacks elsewhere. | A wheel: it would make Python a build dependency of the program. |
| `RangesortNoRecentSuccess` ignored the timestamp 0, so a cluster that never succeeded never alerted. | For 0, the 26 hours start at the first scrape. | `for: 26h` on the value 0: any gap, such as a takeover, restarts that period. |

The container tests supply cgroup files in a mount namespace. They show that the limits are read and applied to the defaults, not that the kernel's enforcement leaves enough room.

## Limits of descriptors, cgroups and drains

As of release 2.0; from `docs/deployment.md`.

- Open files: A hard limit of 8 for each worker in the cluster, and at least 256. Less costs handshakes. Hard disks need 48 for each. A worker uses at most one of its `--threads` for each 16. The coordinator accepts one worker or client for each, except for a reserve of 64 or a sixteenth, whichever is more.
- Threads: A process at its limit of threads reads with fewer. If it cannot create a necessary one for 5 s, it exits with status 3.

Compressible records need less scratch. Each backup attempt or rerun adds one map's input, and so does each running map if `--dry-run` shows three passes. Each pair of a map and a range adds 48 bytes.

Defaults follow the lowest memory limit and CPU quota of the process's cgroup (v1 or v2) and its ancestors. That covers Docker, Kubernetes, and systemd's `MemoryMax=`, `MemoryHigh=` and `CPUQuota=`.

| Default | Under a limit |
|---|---|
| CPU count | The quota rounded up, or the affinity mask if that is less; `cpu_count` in `workers --json` |
| `--memory` | At most half of the memory limit |
| `--workers` of `sort` | As many as fit in the CPU count and in half of the memory limit |

An explicit `--memory` is used as given, with a warning if it exceeds the limit.

- Workers run under systemd's `SystemCallFilter=@system-service`.

## Details of the commands

As of release 2.0; from `docs/commands.md`.

- Running: Waits for it, unless the job accepts more by `--max-bad-files`, `--max-bad-records`, `--include`, `--allow-overlap` or a missing `--require-checksums`

A job that has begun to write ranges keeps them, and its `--ranges`, if its files are unchanged and its omitted files are still bad. New files are then late.

State, logs and default scratch are in `.rangesort-sort-HASH` beside the output. For an output on S3, that directory is in `$TMPDIR` or `/var/tmp`, and sorts to one URL on different stores run one after the other. It remains after a failure or an interruption, so that the command can resume. `--restart` discards it, as is needed to change the key. With a `--memory` that is too low for its plan, the job keeps its runs. It keeps its written ranges too if a worker can still merge them, or if no new plan is possible (`plan_impossible`).

- `--retain-failed DURATION`: How long a failed or prepared job's work is kept; default 48h. A prepared job is then `cancelled`. Workers keep runs for a day longer, and at least 72h. A failed job loses its runs earlier if another job needs their scratch.

Waits for its `--coordinator`, and runs until it is drained or receives SIGTERM. Workers may share a `--scratch`: each takes a free subdirectory, first one with runs of its cluster, and never one with those of another. If the subdirectory was last used with another `--coordinator` or host name, the worker asks the leader first. It serves its runs on a free port of the address through which it reaches the coordinator. `--listen HOST:PORT` changes that address. `--advertise HOST:PORT` is the one that other workers connect to.

- `cancel JOB_ID`: Deletes an unfinished or failed job's work. Fails once the output may be committed, or while the output's storage cannot confirm that no request will publish it.: `STATUS`
- `--input URL...`: Default: the files that the job read; in a dataset, an archived one counts with its recorded totals. The job's options apply. Files are matched by content, so they may have moved. A further copy is ignored unless the job kept copies, and so is a file that the dataset has recorded elsewhere. The input must not include the output. For a standalone output, keep the order of the URLs and the paths below them, which identify its omitted files.
