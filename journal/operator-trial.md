# Operator trial

A model ran a night from the README and docs alone, as a user other than root, and broke it: killed workers and the coordinator, filled the scratch, output and state disks, removed read permission, used a wrong secret, and stopped the S3 store. Every job that succeeded and was verified was correct. `docs/runbook.md` comes from the messages seen.

## Signals that were missing

| Seen | Decision | Rejected |
|---|---|---|
| With a full state disk, `submit` printed nothing for its whole 12 s timeout. After a restart the coordinator called itself a standby, and `/healthz` returned 200. | Every reply carries the log error, and a pending request gets an interim reply every 250 ms. The same replies carry the progress of `generate` and `verify`. | Polling on a second connection: a batch has no id that the client knows. Refusing the submission: a short store outage would end an unattended `submit`. |
| `sort` keeps its state beside the output, so by the same mechanism a full disk would block it without end. | It fails after 5 s, and resumes. A cluster keeps waiting, because it has alerts and other jobs. | |
| `blocked:` was printed every second, because each retry names a new temporary file. | Once a minute for each kind of reason. | |
| A job of 3 s that was resumed after 7 s reported 9.7 s and a third of its throughput. A job that failed at 77% showed 0%. | `stopped_seconds` is separate from `elapsed_seconds`. | Summing the phase times: it would also hide a cluster coordinator's downtime, which is a real cost. |
| `--dry-run` passed with an unreadable file: it sampled 5 of 32. | It reads one byte of each file. | |
| `--output=~/sorted` and `~` in a config file named a directory `~`. | Expanded. | |

## Caveats that covered a wrong result

| Caveat | Why it was a bug | Fix |
|---|---|---|
| "A file read in full is checked" | With about as many shards as files, the recommended way to bill read no file in full. | The shard in which a file starts reads it to its end. That costs less than one file per shard, and at most doubles the total. Block checksums would avoid it, but range files hold records only, and the manifest would grow with the data. |
| Log line "late files unknown" | The status said `late_files: []`, and the nightly script exited with 0. | `input_warning` |
| A file that grew after its map was not reported. | The appended records were neither sorted nor late. | `input_warning`. Listing it as late would duplicate its records in the corrected output. |
| "`--json` lists them all" | A repeated submission kept only 1,000 late files, so the corrected output would lack the rest. | No limit |

Kept: after the loss of all coordinator state, the forgotten job's staged files stay. No record proves that another coordinator is not using them.
