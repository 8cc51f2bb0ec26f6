# History check of the fixes

A model tester who wrote none of the fixes since release 2.0 ran them with concurrent clients and faults, recorded each request and reply, and checked the record. The builds were commits f695c7dc to 425c3bf0, and 8f03e419 for the fixes of bugs 987 and 988.

## Method

Each seed has a leader, a standby and 2 to 6 workers as separate processes, and runs for 30 to 50 s. Workers and coordinators are killed, paused, cut off, drained and restarted, runs are damaged, and MinIO is paused or restarted. In the dataset loads, a quarter of the commands that run a job are killed or paused too.

The dataset checker was first given one changed byte in one dataset's reads, and one missing record in the other's. It reported 116 violations, in both datasets.

## Runs

| Load | Storage | Seeds | Commands | Faults | Result |
|---|---|---|---|---|---|
| Six clients on two datasets: sync, watch, correction, withdrawal, compaction, export, vacuum, abort, cancel | POSIX | 8 | 5,115 | 118 | No wrong record |
| The same | MinIO | 4 | 1,112 | 47 | No violation |
| Dated nights: nightly commands, `--prepare`, sync, watch, resends, printed steps, compaction, vacuum | POSIX | 11 | 5,057 | 131 | Two seeds lost a correction: bug 990 |
| The same | MinIO | 6 | 1,125 | 81 | No violation |
| Standalone jobs on changing input, with drains, preemption and restored states | POSIX | 6 | 2,556 | 133 | No wrong record |
| The same | MinIO | 4 | 501 | 53 | No wrong record |
| `scripts/demo.sh`, 500 MB | POSIX | | | 1 | Verified |
| A second night of eight gzip files (240 MB) through `dataset sync`, with a worker and its disk lost during the maps | MinIO | | | 1 | Both nights equal a stable NumPy sort, with 4 maps rerun |

## Promises checked

| Load | Checks |
|---|---|
| Datasets | Each version has whole files once, in key order, and never changes. Status 0 means that each earlier file is present. Records leave only by a correction or withdrawal. Shards, exports and `--since` equal their versions. Readers see each confirmed version. A watch survives faults. Every command ends with a documented status, and the last sync, `verify` and strict read succeed. |
| Standalone jobs | The output equals a reference sort of one version of each file. Success follows the manifest, outputs and final states never change, cancelled jobs never publish, and accepted ranges are not redone. A standby takes over, drains keep runs, and memory stays within its bound. |

## Reports that were no new bugs

| Report | Explanation |
|---|---|
| Hidden directories stay in a dataset's root (two seeds) | Both seeds had interrupted local commands. Their state stays for a repeat, and their staging files are bug 771. |
| `--shard` exits with 2, and so prints no warning | It now refuses a plain URL. The load was changed to pin its URLs. |
| `verify` exits with 1 | It now fails if the input has a file that the output lacks. |
| The header's line end is not that of the first sorted file (one output) | It is that of the first input file, which was omitted as bad. |

## Bugs

The load found only bug 990. The others came from reading the changes and pausing or interrupting one command at a chosen step.

| Cause | Bugs |
|---|---|
| A step withdraws a URL, whatever its content is by then | 990, 994 |
| A command decides once, and the log or the input changes before it ends | 987, 988, 989, 995 |
| A record needs its command to reach a later step | 985, 986 |
| The fixes of bugs 932, 936 and 980 cover only the tested input | 991, 992, 993 |

Full disks, a distributed MinIO, adopted datasets and mixed releases were not run under load.
