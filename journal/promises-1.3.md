# The promises of release 1.3, checked against recorded histories

The model tester "core5", which wrote none of the product, built this check on 46b7c4b. It was run again with two new seeds on 0bd4856, after the last change of the product, on POSIX and MinIO. Its scripts are not in this repository.

No history lost, repeated or misordered a record of valid input. Of the 153 promises, 146 had no violation, four are broken by the open bugs 72 and 211, two were only read, and one was not checked at its scale. "No violation" refers to these runs: the [known issues](../README.md#known-issues) break further promises with triggers that the runs lack.

| Key | What ran |
|---|---|
| H | Concurrent clients, readers and changing input, with every request and reply recorded, under kills, pauses, network cuts, full disks, store stalls and state restores. On 46b7c4b, its checker detected all 30 planted wrong answers. |
| G | Faults while jobs were held at seven steps from the second read to the commit |
| S | Jobs with scratch of 1.02 to 2.2 times the input, under faults of workers, disks, mounts, state and input. It accepts a loud failure below 1.45 times, after a corrected file, and with an absent mount or a failed disk. |
| N | 170 nightly commands with faults, including absent mounts and upgrades |
| E | Nights with random I/O errors on input, output, state and scratch |
| U | Upgrades from 1.0, 1.1 and 1.2 during a job |
| D | Directed checks |

Outages of 4.5 to 16 minutes (L) and 60 power losses passed on 46b7c4b, and were not repeated. A number counts the evaluated conditions that name the promise. A condition may cover only a part of it. The promises are those of the brief and of the manual of 1.2.

| Id | Promise | How it was checked | Result |
|---|---|---|---|
| B1 | "Once the job reports success, the output files read in order contain exactly the input records, with equal count and equal checksum, in nondecreasing key order. The order is stable when stability is requested." | E (25); G (118); H (830); N (215); S (13); U (56) | no violation |
| B2 | "Success is reported only after every output range is durably written and listed in one atomically committed manifest. Readers never see partial or uncommitted output." | G (84); H (435); N (8) | no violation |
| B3 | "Worker crashes, pauses and network cuts only delay the job. Finished work that survives is kept, and writes from stale tasks are rejected." | E (26); G (66); H (37); N (178); S (5) | no violation |
| B4 | "After the coordinator restarts, it resumes from its persisted state." | D (2); G (59); H (1119); U (56) | no violation |
| B5 | "If recovery is impossible, for example the input is unreadable or scratch space is exhausted, the job fails loudly and never publishes wrong output." | D (4); H (33) | no violation |
| B6 | Withstands "Skew. A few hot parcel ids or a poor sample can give one reducer five times its share, overflowing its scratch disk and stretching the job past its deadline." | H (94) | no violation |
| B7 | Withstands "Lost shuffle data. If a worker dies after its map tasks finish, their outputs on its disk are gone. With 250 workers, several reducers may be fetching from it at once, and re-execution can cascade." | D (2); G (59) | no violation |
| B8 | Withstands "Zombies. A paused worker wakes after its task was reassigned and writes a second copy of the same output." | G (59); H (163) | no violation |
| B9 | "It must finish correctly even when workers die partway through, and it must never start over from zero." | G (59); H (46) | no violation |
| B10 | 40 TB finish within four hours on 250 workers of 32 GB (stand-in: up to 1,000 workers of 256 MB, 100 to 500 GB). | D (2); 200 workers and 600 MB only | not checked at its scale |
| O1 | A manifest lists exactly the input's records, in order, in files durable before it. | G (118); H (188); N (215); S (13) | no violation |
| O2 | No process, however stale, changes or deletes a published file, even after its manifest is moved. | D (2); G (10); H (282); N (215) | no violation |
| O3 | A range has at most one accepted attempt, an output at most one publishing job. | H (894) | no violation |
| O4 | `--stable` keeps `--input` order, then bytewise path order, then offset. | H (179); S (13) | no violation |
| O5 | Order follows the normalized key for every type and `desc`. | H (94) | no violation |
| O6 | On POSIX the directory appears atomically; `cat part-*` (through `zstd -d` if compressed) is the output; no range is empty. | H (251) | no violation |
| O7 | The manifest follows its schema, and its `checksum` equals the input's. | H (188) | no violation |
| O8 | A range that changes before the commit is recomputed. | D (2); G (59) | no violation |
| O9 | An applied commit reported as failed is read back; after `commit_unknown` the output is absent or complete. | H (153) | no violation |
| O10 | If recovery is impossible, the job fails with path and cause and publishes nothing. | H (33) | no violation |
| O11 | Nothing is overwritten; another writer's files in the output give `output_exists`. | H (94) | no violation |
| O12 | The commit checks count, checksum and order; a mismatch gives `verification_failed`. | D (6); a bit flip in a reducer's memory; not count or order | no violation |
| O13 | A rejected commit fails the job, which can be resumed; a dead worker's PUT completed within 5 s of cleanup is deleted. | D (12); H (6) | no violation |
| F1 | A job finishes given storage, a coordinator and one healthy worker with memory for one task and enough scratch. | G (59); H (761); N (170); S (18) | no violation |
| F2 | An accepted range is redone only if its file or the seal changes; a run only if changed, lost, drained, slow or within F4. | D (2); G (16); H (48) | no violation |
| F3 | A worker counts as lost at once when its connection to the coordinator closes, and after 6 s of silence (up to 18 s if most workers are late). | D (2) | no violation |
| F4 | Work at risk is redone once, for at most 5% of the input or two tasks, and never fails the job. | D (2) | no violation |
| F5 | A stall or cut on most workers counts against none for 5 minutes; slowness on most never does. | D (2); only L lasts minutes | no violation |
| F6 | After a crash with disk loss, that worker's maps and running tasks rerun once. | D (2) | no violation |
| F7 | With all workers lost, the job waits and accepted ranges stay. | H (44) | no violation |
| F8 | A restarted worker's runs are adopted; from a torn or old disk, only matching ones. | D (2) | no violation |
| F9 | A holder cut off from reducers has its runs recomputed after 6 to 9 s; a cut-off reducer's ranges move. | D (2) | no violation |
| F10 | A stuck task gets a backup; a slow, failing or full disk only moves its work. | E (20); S (4) | **broken**: bug 211 |
| F11 | Data corrupted in transit is fetched again; a damaged or deleted run reruns one map. | D (2); not corruption in transit | no violation |
| F12 | Scratch left by a crash is deleted at the worker's start or with its job. | H (6); N (8); S (13) | no violation |
| F13 | A blocked job continues by itself once the cause is gone. | D (2); H (734); S (14) | no violation |
| F14 | One worker's storage errors only move its tasks; after connection resets workers reconnect. | E (20); H (6); N (170) | no violation |
| F15 | Runs of a draining or slow holder move once each. | D (2) | no violation |
| F16 | A job survives one full scratch directory, the restart of its only healthy worker, and the loss of its large workers. | D (4); S (4) | **broken**: bug 211 |
| C1 | After a coordinator crash only absent workers' work repeats; killing every process keeps runs and accepted ranges. | D (4); G (16); H (9) | no violation |
| C2 | A standby takes over after 3 s (or four slower listings); about 6 s if the leader loses storage. | D (2); H (1) | no violation |
| C3 | A replaced leader confirms nothing; a `status` that may be stale warns. | D (2); H (1110) | no violation |
| C4 | A paused coordinator declares no worker lost. | D (2) | no violation |
| C5 | A failed log append is retried; a stalled one holds the commit. | D (2); E (20) | no violation |
| C6 | If all state is lost, a waiting `submit` submits again. | D (2) | no violation |
| C7 | A client learns of acceptance, success or cancellation only after the log holds it. | G (1); H (1267) | no violation |
| C8 | Storage alone decides who leads; clocks affect only timing. | H (6) | no violation |
| C9 | A corrupt, newer or missing state file stops the coordinator, which names it. | D (8) | no violation |
| C10 | State restored from a backup recomputes later ranges, unless they are published. | G (20) | no violation |
| C11 | If the state directory disappears, the leader's jobs wait until it returns. | D (4); G (25) | no violation |
| I1 | Hidden, excluded and unlisted names are skipped, reported and recorded in the input list. | D (4) | no violation |
| I2 | Broken links, FIFOs, unreadable directories, unfinished outputs, files named twice, reserved suffixes and prefix-hiding S3 objects are refused by name. | H (38) | no violation |
| I3 | Unreadable files, invalid streams, partial records, foreign signatures and misaligned text lines fail the job. | H (38) | no violation |
| I4 | `--max-bad-files N` omits at most N, lists them in `omitted_files`, and never covers an earlier output or a possible outage. | E (25); H (4) | no violation |
| I5 | Refused: a URL without files, no records (unless `--allow-empty`), a wrong `--expect-records`, an output inside the input, a damaged earlier output. | D (6) | no violation |
| I6 | Headers are skipped after decompression; with `--header-prefix` only where it matches; never in an earlier output. | H (94) | no violation |
| I7 | Concatenated members are one file; trailing bytes, an empty file, a wrong format or seek table are invalid. | D (16) | no violation |
| I8 | An exact copy under any name, header or compression, also within earlier outputs, is refused; `skip` sorts one, `keep` both. | H (36) | no violation |
| I9 | A grown, cut or corrected copy (most of records 2 to 16 shared) is refused unless `keep`; files outside that table's cases are distinct. | H (36) | no violation |
| I10 | `--exclude-sorted` skips what OUTPUT and `OUTPUT-late-*` hold, even renamed, refuses changed files and sorts the rest. | H (54) | no violation |
| I11 | A source whose content is gone is in `removed_sources`, with an `input_warning`. | E (25); G (35); H (2) | no violation |
| I12 | An output holds exactly one version of each file; one changed before the seal is mapped again, one deleted is listed. | G (59); H (469); N (21); S (13) | no violation |
| I13 | Changes after the seal are in `changed_files` or `late_files`; a failed listing gives `input_warning`. | E (25); G (94); H (863); N (283) | no violation |
| I14 | A finished job submitted with other content is refused; equal bytes sent again cost one read. | G (35); H (76) | no violation |
| I15 | A continued job rereads only changed files and small neighbours, and its output equals a new job's. | H (736) | no violation |
| I16 | A job that has begun ranges keeps them if its files are unchanged; new files are late. | H (745) | no violation |
| I17 | `--prepare` publishes nothing and defers uploads and bad files (exit 0); the night reads only new and changed files. | H (740); N (85) | no violation |
| I18 | An output holds files that one listing showed together, after they had been read. | H (85) | no violation |
| I19 | A file overwritten in one long write, or twice in a second on sshfs, is never sorted as a mix of versions. | D (16); G (59); one long write, and `mmap` on tmpfs; not sshfs | no violation |
| I20 | A replacement at equal size and modification time is detected, also when a lost run is redone. | H (467) | no violation |
| I21 | The job checks `--expect-records` for compressed input too; `--dry-run` starts no job. | D (8) | no violation |
| I22 | An unfinished job with other options keeps its output: a second command is refused with exit 2. | D (2) | no violation |
| R1 | Shards 0 to N-1 hold each record once and never divide a value of the first key field. | H (57) | no violation |
| R2 | Every block is checked before use; a failed read has returned only correct records. | D (2); G (59) | no violation |
| R3 | Several outputs read as one sort, ties in argument order; another key or record size, or a file held twice, is refused. | D (2); H (57) | no violation |
| R4 | `read`, `ranges`, `verify` and Python warn of late, omitted, changed and withdrawn files, keeping the exit status. | D (2); H (10); N (283) | no violation |
| R5 | `--from` is inclusive, `--to` exclusive, in output order; `--key` matches whole values, padded with spaces or NUL. | D (4) | no violation |
| R6 | `verify` checks order, counts and checksums against the input; `--output-only` reads no input. | D (2); H (57) | no violation |
| R7 | `ranges` fails on a missing or wrongly sized file. | D (4) | no violation |
| R8 | Readers refuse an edited manifest or unknown `format_version`, and ignore unknown members. | D (6) | no violation |
| R9 | Python selects as `read` does, in arrays of at most 8 MiB, and raises the listed exceptions (`DataLossError` for damage). | D (4) | no violation |
| R10 | Python decides duplicates as the program does. | D (2) | no violation |
| R11 | `open_table` can be scanned repeatedly; the recipes work on S3 and for several outputs. | D (24); not the Spark recipe | no violation |
| R12 | Python does not abort at exit after a `LIMIT` query. | D (4) | no violation |
| R13 | Deleting in the stated order never exposes a partial output; a reader that needs a deleted file fails. | D (2) | no violation |
| R14 | An output never changes, reading needs no cluster, and a key without records is no error. | D (2); H (94); N (215) | no violation |
| R15 | `--from` after `--to` gives exit 2, or `ValueError` in Python. | D (2) | no violation |
| R16 | `examples/total_scans.py` commits results only after every shard has succeeded. | D (4) | no violation |
| R17 | A merged read does not warn of a late or omitted file that another of its outputs holds. | D (2) | no violation |
| S1 | Output or state storage without hard links, atomic rename, `fsync`, `If-None-Match` or trailing checksums is refused before any work. | D (4); hard links and directory `fsync` only | no violation |
| S2 | A job waits through 30 s of `EIO` or `ENOTCONN`, and 15 minutes of `ESTALE` or `ETIMEDOUT`. | D (2); E (20); only L lasts minutes | no violation |
| S3 | S3 errors, truncation, throttling and stalls are retried for 30 s (3 s if never answered), then the task for 15 minutes. | D (2); only L lasts minutes | no violation |
| S4 | Access denied, a full store or an invalid certificate fails the job with URL and cause. | D (8) | no violation |
| S5 | Only the first credential source in botocore's order is used; temporary ones are renewed; an expired token makes the job wait. | D (4); variables and file; not the renewal | no violation |
| S6 | The listed permissions on a prefix suffice. | D (2) | no violation |
| S7 | Archived S3 objects are refused. | D (2); mock replies | no violation |
| S8 | With a multiple of 16 hosts, the store of `start_host.sh` survives the loss of any 4. | D (6); 16 network namespaces, one set of 4 hosts a run | no violation |
| S9 | A stalled request is repeated after 15 s (uploads up to 60 s); one late log write causes no takeover. | D (2) | no violation |
| S10 | On S3, cleanup keeps a finished job's files after its manifest is moved and its URL reused. | D (2) | no violation |
| N1 | Exit 0 is success, 1 failure or cancellation, 2 refusal before any work, 3 unknown outcome. | H (1029) | no violation |
| N2 | The nightly command verifies each output and is safe to repeat. | E (26) | no violation |
| N3 | It exits 0 if all input is sorted, 1 on a failed job or verification, 2 if refused or without files, 3 if unknown, 4 if published with a bad, changed or removed file. | D (2); E (25); H (85); N (605) | no violation |
| N4 | A repeat sorts late files into `-late-N`; with the date in both URLs it also covers three preceding nights and skips what they sorted. | D (2); E (26); N (795) | no violation |
| N5 | A repaired bad file or completed upload is sorted by a repeat, with exit 0. | D (2); H (4); N (414) | no violation |
| N6 | A month's merge includes late outputs, and is refused, naming both nights, if two hold one file. | D (4) | no violation |
| N7 | A job suspended by `--priority` continues, repeating only its running tasks. | D (4); G (28); H (4) | no violation |
| N8 | The same command waits for a running job, continues a failed or prepared one, reports a finished one. | D (2); H (22) | no violation |
| N9 | `submit` waits through coordinator restarts; interrupted, it exits 3 and the job runs on; `sort` resumes. | H (757) | no violation |
| N10 | `cancel` deletes a job's work, and fails once the output may be committed; `wait` takes a prepared job for no success. | G (1); H (260); N (18) | no violation |
| N11 | A failed job keeps its work for `--retain-failed` (48 h). | H (2) | no violation |
| N12 | A draining worker serves its runs until recomputed, deletes them (not other running workers') and exits. | D (2); H (3) | no violation |
| N13 | Lost, corrupt or restored state leaves published outputs intact; a repeat recognizes them by manifest. | G (20); H (247) | no violation |
| N14 | `cluster` restarts workers that exit undrained. | D (2) | no violation |
| N15 | The timers sort yesterday at 00:30 and prepare today every hour. | D (2); only read: the text of the units | only read |
| N16 | With `duplicate_files = "skip"`, an exact copy, even a late one, is sorted once and named in `skipped_files`. | H (36); N (381) | no violation |
| N17 | A partly emptied input directory gives exit 4; deleting a night's outputs and repeating sorts it again. | N (21) | no violation |
| N18 | A drained worker exits 0 and is not restarted; one that stops earlier is listed as `lost`. | D (2); G (7); H (3); S (1) | no violation |
| N19 | `generate` gives equal files for equal options, and lists them before it reports success. | D (2) | no violation |
| U1 | State of formats 1 and 2 opens with its history; an earlier release then cannot open it. | D (2); U (56) | no violation |
| U2 | A decided commit survives an upgrade; other unfinished jobs repeat their tasks. | N (414); U (56) | no violation |
| U3 | Equal protocol numbers work together; otherwise old workers exit with `incompatible protocol version` and are restarted. | D (2); the worker's exit only | no violation |
| U4 | Outputs of 1.0 (with a warning) and 1.1 stay readable; 1.0 reads new raw outputs and refuses compressed ones. | D (10) | no violation |
| U5 | Duplicates of 1.0 and 1.1 sources are still found; unknown sources warn, and `--exclude-sorted` refuses. | N (381) | no violation |
| U6 | The package never starts, stops or restarts the units. | D (2); only read: the text of the scripts | only read |
| M1 | A worker's peak RSS is at most `--memory` plus 32 MiB. | D (2); H (33) | **broken**: bug 72 |
| M2 | For any keys, no range exceeds 1.1 times the mean, given 10,000 records per range; with fewer, by at most 1,000 records and twofold. | H (94) | no violation |
| M3 | A boundary divides a first-field value only if moving it would break M2 or empty a range. | D (2) | no violation |
| M4 | Scratch of 1.02 times the uncompressed input suffices for any keys, plus lost workers' share, reruns and 48 bytes per map and range. | D (2); S (4) | no violation |
| M5 | The coordinator needs about 1 KiB per file, 3 KiB per inherited source and 5 KB per range. | D (2); per file only | no violation |
| M6 | Defaults follow cgroup v1 and v2 limits; `--memory` defaults to at most half. | D (4); mock cgroup files | no violation |
| M7 | Records of 1 byte to 64 KiB, keys of 16 fields and 256 bytes, and about 1.4 million files work. | D (4); sizes and keys; 60,000 files, not 1.4 million | no violation |
| M8 | A memory or scratch shortage fails a job once no worker has joined or left for 30 s. | D (2); S (14) | no violation |
| M9 | A worker runs in a container of `--memory` plus 32 MiB, under `SystemCallFilter=@system-service`. | D (6); the same seccomp filter, without systemd; peak RSS instead of a container | **broken**: bug 72 |
| X1 | Every connection between processes is authenticated with the secret, on loopback too; between hosts it uses TLS 1.3. | D (4) | no violation |
| X2 | Listeners default to loopback; another address needs an explicit secret file. | D (2) | no violation |
| X3 | After a change of secret and a restart, a running job resumes. | D (2) | no violation |
| X4 | S3 credentials appear in no message, log or stored file. | D (2); H (6) | no violation |
| X5 | Every HTTP path but `/healthz` needs the token (16+ characters, not the secret); all are read-only and show no records. | D (2); H (6) | no violation |
| X6 | HTTPS verifies certificate and host name, without proxy or redirect; `http://` off loopback needs `AWS_ALLOW_HTTP=true`. | D (8) | no violation |
| X7 | Only the service user can open unpublished files; an output keeps its prepared directory's group, mode, ACLs and label. | D (4) | no violation |
| X8 | CSV follows RFC 4180, escapes control bytes, and puts an apostrophe before text starting with `=+-@'` (not negative numbers). | D (2) | no violation |
| X9 | JSON Lines and Arrow text escape invalid bytes and look-alike backslashes as `\xHH`. | D (4) | no violation |
| X10 | Raw records are refused on a terminal. | D (2) | no violation |
| V1 | `--json` prints one object, also on failure; only results go to standard output. | H (728) | no violation |
| V2 | The status gives `blocked_reason`, `next_steps`, each bad file, the manifest's file lists and `cleaned_up`. | H (173) | no violation |
| V3 | Each failure has the listed `error.code`, and its action plus a repeat recovers. | D (12); E (26); G (59); H (33); S (4) | no violation |
| V4 | `--deadline` warns, for blocked and queued jobs too, and never cancels. | D (4); H (2) | no violation |
| V5 | `/healthz` gives 503 if the scheduler is silent for 2 s or the log is unwritable. | D (2) | no violation |
| V6 | The page turns grey when stale; a lost worker stays listed for 24 hours. | D (2); the lost worker; not the page | no violation |
| V7 | `job_` metrics cover the newest, unfinished and resumable jobs; `state_log_blocked` is 1 while writes fail or exceed 5 s. | D (2); N (8) | no violation |
| V8 | Alerts fire for no or several leaders, a blocked log, a failed, blocked or stalled job, a deadline at risk, 26 h without success, and late, omitted, changed or removed files. | D (18); N (8) | no violation |
| V9 | `submit` reports a storage outage within seconds, and does not blame the coordinator. | D (2) | no violation |
| V10 | A standby reports its role and empty lists; a job's path gives 503 there, and 404 on the leader if unknown. | H (6) | no violation |
