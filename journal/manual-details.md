# Details that left the manual of release 2.0

These passages were true when they were cut; [manual.md](manual.md) has the reasons. Each is an internal, or an exception that the program explains when it occurs. They are not maintained.

## architecture.md

The coordinator proves the balance from the manifests' key samples, or else *search* tasks answer the rebalancing queries.

A task computes on one thread, and a worker runs more tasks than threads, so that I/O overlaps computation. A holder serves uncached slices in key order. That is file order in every run, so one large read serves many reducers.

## dataset-log.md

- `adopt`: Adds outputs that no transaction has published, with their tables, to a new partition or to the end of one.
- `begin`: Opens a partition's only transaction, or a compaction, and reserves its output's path
- `claim`: Names the job, its source table, the rows that its source indexes stand for, and the sources that it retracts. Those are in outputs that it supersedes, or in the source column of any live output.
- `renew`: Confirms the claim directly before a publication
- `commit`: Adds the output and the table, applies the retractions, and retires the outputs that it supersedes. The output's count, checksum and source checksum must be those of the claim.
- `abort`: Ends a transaction whose output can no longer be published
- `pending`: Adds, resolves or acknowledges files that a partition lacks
- `options`: Changes a partition's input or options
- `move`: Adds a table that continues the history of a partition's files under other URLs
- `restore`: Lets withdrawn content be sorted again
- `expire`: Retires a partition's outputs, and keeps its tables
- `discard`: Names a table with the URLs and versions of the files that a partition had when it expired without any source
- `tag`, `untag`: Names an earlier version, whose outputs are then not released; deletes that name
- `vacuum`: Releases retired outputs for deletion, or records that deletion

A compaction blocks no other change, and `vacuum` keeps its inputs while it is open. Its output inherits the retractions that were committed meanwhile. If another change has retired one of its inputs, its own output is retired at its commit.

## commands.md

A job that has begun to write ranges keeps them, and its `--ranges`, if its files are unchanged. New files are then late. A job that has decided its commit publishes that; if the input has changed since, the command exits with 1. So does a waiting `submit` whose job another command has changed.

For a finished job, up to 4 GiB of files with a new version or inode are compared by content. Beyond that, they count as changed.

## datasets.md

Only refused options or an absent input root at the start end the command. A failed partition is retried when its input changes, or within 5 minutes. SIGINT or SIGTERM gives exit status 0; a cluster finishes the running job.

After a move, the recorded files have their history under the new URL, and other content there is a change. A move also takes a file, and can be reversed. Equal names in separate inputs are different files. Inputs that were named together from the start are separate already.

| Options | For the late files of a partition |
|---|---|
| Key, record size, header, trailer, `--columns`, `--stable` | Those of its first output. A new `--header-prefix` applies too. |
| Terminator, compression | Likewise, unless the command names that partition |
| Input URLs, `--exclude`, `--include`, `--allow-overlap`, `--require-checksums` | The recorded ones and the command's, which are then recorded too. `--end-exclusion` removes an `--exclude`. |
| `--max-bad-files`, `--duplicate-files refuse` | Do not apply: a bad file is pending, and an equal one is an alias. |
| `--expect-records`, `--allow-empty` | Apply only to the newest selected partition. The count is that of its first output, or of all. |

| Reason | Ends when |
|---|---|
| `late` | It is sorted, or gone. A refused name, such as `a.dat.bak`, keeps all late files of its partition pending. |
| `changed` | Its content is restored, or replaces the old one |
| `overlapping`, `claimed`, `expired`, `ambiguous` | It becomes an alias or is sorted |
| `omitted`: a bad file | A good file has its name, apart from an upload suffix, `.gz` or `.zst` |
| `unrepaired`: that file lacks the omitted one's first records | A file of that name has them, or a checksum file confirms it |
| `damaged`: reads of an output fail | The output is restored or sorted again |
| `vanished`: it was gone before the commit | Its exact content is in any partition |
| `unlisted`: it is below a former template | `--input` or `--forget-input` names the template, or it is gone |
| `missed`: the partition's first job failed or was refused | The partition has an output |

Removing a file ends only `late` and `unlisted`. `--exclude` ends the entries that it matches. `dataset acknowledge` ends any but `damaged`, and does not protect a changed file from `--changed-files replace`.

## fault-tolerance.md

- Replaced, but reachable: It confirms nothing. If no coordinator can write, `status` may be stale, and warns.

- An old leader resumes after the output was deleted: It writes no manifest.
- A dataset's transaction is aborted during the commit: `transaction_aborted`, unless the manifest was first
- S3 completes a dead worker's PUT late: Deleted if within 5 s; otherwise it stays, unlisted.
- Commit applied, but reported as failed: The manifest is read back.
- Permanent error after an unanswered commit: `commit_unknown`. The output is absent or complete.

- Stuck task: It gets a backup attempt.
- Corruption or a reset in transit: The reducer fetches again.

## input.md

It never covers a file of an earlier output, an archived object or an I/O error. It covers a forbidden file only if other input on that file system or bucket is readable.

- Names are `NAME.sha256`, `NAME.sha256sum` or `SHA256SUMS`, in any case, with an optional `.txt`. Likewise for `md5`, `sha1`, `sha224`, `sha384` and `sha512`.
- Formats are those of `sha256sum`, BSD, OpenSSL, `certutil` and `Get-FileHash`, up to 256 MiB. An invalid line makes the file bad. Signatures are not checked.
- Paths are relative to the checksum file. Files that the input does not select are ignored.
- The job searches the input, beside each named file, and each directory that a glob passes, if it may list them. On S3 that takes a request per 1,000 names, so give each night its own directory.

Only the last extension before any `.gz` or `.zst` counts, in any case. An upload suffix may be followed by an id, as in `b.dat.tmp.1234`.

| Kind | Examples |
|---|---|
| Unfinished upload; `--prepare` leaves it for later | `tmp` `temp` `part` `partial` `filepart` `upload` `incomplete` `_copying_` |
| Backup | `~` `bak` `old` `orig` |
| Other format | `bz2` `lz4` `xz` `zip` `zstd` |

`src/input/file_names.cc` and `src/base/upload_name.h` list all names and suffixes.

Use an absolute pattern for a directory above an input URL. A relative one skips the files that `--input` names below it, is ignored for directories and globs, and is refused where that is ambiguous.

These are sorted like other files, or refused if they hold retracted records:

- Text with a record of over 128 KiB, including its key
- The smallest outputs, beyond 4,096 or about one for each 128 KiB of a task's memory

## billing.md

Readers need permission to read and list `ROOT/_dataset`. One whose S3 policy covers only an adopted output can read that until it is superseded.

Readers also warn of:

- An output that `is left out` of a glob, because it is unfinished, uncommitted or expired, or its name starts with `_`. One that has lost its manifest fails the read.
- An output that `is a copy` from a dataset, which may have corrected it since. To copy a dataset, include `ROOT/_dataset`.
- An unread `OUTPUT-late-N` beside a standalone output. `verify` does not look for it.

## adoption.md

An output outside the root to which a file was left counts as `--expired`.

## monitoring.md

- In the timeline, red attempts failed, orange ones are reruns, and purple ones are backups. Timelines cover the last 8 jobs, and do not survive a restart.
- A `degraded` worker gets fewer tasks or none.
- A refused command stays listed for 24 hours, or until its output's command is accepted.
- After 2,000 events, a job records only those of type `job_*`.

An attempt in `timeline` has `worker_id`, `kind`, `index`, `start_unix_ms`, `end_unix_ms`, `rerun`, `backup` and `outcome`. The outcome is `in_progress`, `completed`, `error`, `lost` or `superseded`. An error response is `{"error": "MESSAGE"}`.

## runbook.md

- `is in use by job_id=…`: `cancel` that job; for `sort`, add `--restart`.
- `holds the result of job_id=…`: The output is finished, with another input or key. Choose another.
- `would be held twice`: Two outputs hold one file. Leave one out.

## storage.md

Input is refused on sshfs with a longer cache, and on any `fuse.*` type but bindfs, ceph-fuse, encfs, fuse-overlayfs, glusterfs, gocryptfs, juicefs, mergerfs, squashfuse and unionfs. `--include MOUNT_POINT` accepts a mount whose listings are current. Only a checksum file detects a cache beneath an accepted mount, or in the plain type `fuse`.

- `AWS_ENDPOINT_URL_S3`, `AWS_ENDPOINT_URL`: The profile's `services` section or `endpoint_url`, or else Amazon S3. Another endpoint is `http[s]://HOST[:PORT]`, addressed in path style unless the profile has `s3.addressing_style = virtual`.
- `AWS_USE_FIPS_ENDPOINT`, `AWS_USE_DUALSTACK_ENDPOINT`: The profile's, or else `false`. Refused with a configured endpoint.
- `AWS_SERVER_SIDE_ENCRYPTION`, `AWS_SSE_KMS_KEY_ID`: The bucket's default. Set `AES256`, `aws:kms` or `aws:kms:dsse` if its policy requires the header.
- `AWS_ALLOW_HTTP`: Unless it is `true`, `http://` is allowed only on loopback. Plain HTTP exposes records, and only TCP's checksum protects downloads.
- `AWS_REGION`, `AWS_DEFAULT_REGION`: The profile's `region`, or else `us-east-1`. All buckets must be in this region.
- `AWS_CA_BUNDLE`: The profile's `ca_bundle`, or else the authorities in `/usr/lib/ssl`. On Amazon Linux or RHEL, set `/etc/pki/tls/certs/ca-bundle.crt`.
- `AWS_DEFAULT_PROFILE`, `AWS_PROFILE`: `default`. Another profile must exist.
- `AWS_SHARED_CREDENTIALS_FILE`, `AWS_CONFIG_FILE`: `~/.aws/credentials`, `~/.aws/config`

Only the first configured source is used, in botocore's order:

1. `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY` and `AWS_SESSION_TOKEN`, which cannot be renewed.
2. A web identity: `AWS_WEB_IDENTITY_TOKEN_FILE`, `AWS_ROLE_ARN` and optionally `AWS_ROLE_SESSION_NAME`, or the profile's equivalents. `AWS_ENDPOINT_URL_STS` names another token service.
3. The credentials file, which is reread whenever the store refuses a request.
4. The profile's `credential_process`, for at most 60 s.
5. The configuration file.
6. A container's role, by the `AWS_CONTAINER_` variables.
7. An instance's role, with an Amazon endpoint or `AWS_EC2_METADATA_SERVICE_ENDPOINT`. This uses IMDSv2, so a container needs a hop limit of 2. `AWS_EC2_METADATA_SERVICE_ENDPOINT_MODE` and `AWS_EC2_METADATA_DISABLED` apply.

The state directory holds immutable files of mode 0600. N and E have 20 digits.

| File | Content |
|---|---|
| `.rangesort-root` | The cluster id |
| `N.segment` | A new epoch, a batch of records or a lease renewal, with the checksum of segment N − 1 |
| `N.snapshot` | The state after segment N, written every 128 segments. It replaces older files, except segments that start an epoch. |
| `E.takeover` | Empty. Asks the leader of epoch E to stop. |

A segment or snapshot has `RSLG`, a 32-bit format version, the payload's XXH3-64, and a `LogSegment` (`src/proto/state_log.proto`). Integers are little-endian. The version is 5, and seeds the hash. A corrupt, newer or missing file stops a starting coordinator, which names it.

## testing.md

A seed selects the input, 1 to 300 workers, and the faults. The pinned seeds give their runs only with g++. Other modes are `--scenario all`, `--capacity-faults`, `--streams`, `--merges` and `--preemptions`.

## installation.md

Their formats differ as follows:

- Release 1.0 wrote no `late_files`, `changed_files`, `input_warning`, block checksums or `inherited_sources`, and only `MTIME` as a version. Only `program_version` 1.0.0 may lack `manifest_checksum`.
- `omitted_files` and `removed_sources` exist from 1.2. `late_file_details`, `tail_checksum` and the input list's `output` exist from 1.3.
- Releases 1.2 and 1.3 wrote `head_hashes` and `body_hashes` for every file. Only 1.3 set `late_file_details[].is_copy`.
- Adoption reads the input list's `exclude_sorted`, `transient_exclude`, `skipped_copies` and the reason `sorted`. It ignores `origins`, `exclusions` and `earlier_job_ids`.
- State files have versions 1 to 4. Versions 1 and 2 are hashed with seed 0.

## JSON results

The status of a job:

| Field | Value |
|---|---|
| `job_id`, `output`, `state` | `state` is `queued`, `running`, `prepared`, `succeeded`, `failed` or `cancelled`. |
| `phase`, `progress` | `plan`, `sample`, `map`, `rebalance`, `reduce`, `commit` or `done`; 0 to 1 |
| `error` | `null`, or the error. A job whose dataset has all its records is `cancelled`, with the `reason` `all_sorted`. |
| `blocked_reason`, `next_steps` | `null`, or why nothing progresses; advice for each problem |
| `input_bytes`, `is_size_estimated`, `stored_input_bytes`, `stored_output_bytes` | The uncompressed size is estimated until every compressed file is read. |
| `record_count`, `rejected_record_count` | Only for text, once all input is read |
| `maps`, `reduces` | `total`, `completed`, `attempts` (every start) and `reruns` (starts of completed work). A coordinator crash can lose recent counts. |
| `workers` | `alive` and `lost` |
| `bytes_per_second` | During the last 5 s, or `null` |
| `elapsed_seconds`, `stopped_seconds` | Time queued or running; time waiting to be resumed |
| `submit_time`, `estimated_finish_time`, `deadline`, `deadline_at_risk` | Times are RFC 3339 in UTC, or `null`. |
| `bad_files` | `url`, `code` and `message` of each |
| `late_files`, `omitted_files`, `changed_files`, `removed_sources`, `input_warning` | As in the manifest |
| `phase_seconds`, `activity_seconds`, `bottleneck` | Wall time by phase, task time by activity, and the largest activity |
| `shuffle_bytes`, `reexecuted_bytes`, `rejected_stale_commits`, `coordinator_restarts` | Size of the runs, and the cost of failures |
| `cleaned_up` | Whether the temporary files are deleted |

The result of `dataset sync`: it has `version`, `error` and `partitions`. Each has `name`, `action` (`none`, `record`, `prepare`, `sort`, `retract` or `rebuild`), `file_count`, `record_count`, `pending_file_count`, `withdrawn_files`, `jobs` and `error`.

## Detection rates of the overlap rule

These rates are of at least 10,000 random pairs each, from `overlap_benchmark`:

| The other file | Refused |
|---|---|
| Is the original, grown at one end or cut | 100% |
| Is the original, reordered and up to 25% corrected | 100% |
| Is the original, grown 10 times and 10% or 25% corrected | 99.8%, 80% |
| Has the original in one piece in its middle | 99.8% |
| Has a small original in its middle, and is 2, 3, 4 or 8 times as large | 100%, 95%, 54%, 0.5% |
| Shares 25% of the records: anywhere, at its start, at its end | 0.5%, 0%, 5% |

An original is *small* below 512 KiB, or below 1/5,000 of the other file. It is also small below both 1/40 of that file and 4√B bytes, in a job of B bytes and up to 65,000 files.

A copy can also be missed if its original has one record, has under 16 and is not at the start, or is corrected or reordered in the middle of a file over three times as large. An output with over 300,000 sources keeps samples only of their first and last records.
