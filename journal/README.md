# Journal

One file for each design decision: the problem, the options with their numbers, and the wrong guesses.
Entries describe the code at their time; [the manual](../README.md#documentation) describes it now.
**Replaced** marks a design that the product no longer has.

## Input

- [runs-belong-to-files](runs-belong-to-files.md): runs are named by content, so a changed input keeps its work.
- [compressed-input](compressed-input.md): each stream is read once. Its second part, the measuring pass, is **replaced** by its first.
- [inflate](inflate.md): our own inflater, checkpoints, and the second read by stored bytes. It **replaces** the choice of zlib in compressed-input.
- [long-streams](long-streams.md): the largest gzip files in the map phase, and dividing bgzip files.
- [duplicate-files](duplicate-files.md): when two files hold the same records. Its heads are **replaced** by overlap-rule.
- [input-selection](input-selection.md): one walk for names, directories and globs. Its identity of a source is **replaced** by duplicate-files.
- [input-identity](input-identity.md): versions, digests and inode numbers. Its recheck by digest tasks is **replaced** by runs-belong-to-files.
- [faults-of-1.1](faults-of-1.1.md): the test of each wrong result and needless failure of 1.1, and how it fails there.
- [text-decoders](text-decoders.md): decoders for lines, CSV, TSV and JSON Lines.
- [text-readers](text-readers.md): `read`, `verify`, datasets and standard streams for text formats.
- [converted-keys](converted-keys.md): float, packed and zoned keys at fixed width.
- [deduplication](deduplication.md): `--unique` and `--duplicate-records`, and the proof that only duplicates were dropped.
- [text-jobs](text-jobs.md): text formats through a job: headers, proved parts, rejected records and speed.
- [record-framing](record-framing.md): detecting input that is not records.
- [continued-jobs-equal-new-ones](continued-jobs-equal-new-ones.md): a continued job gives the result of a new one, whatever its plan.
- [shared-blocks](shared-blocks.md): a shared block of records is an overlap.

## Datasets and their input

- [dataset-log](dataset-log.md): recording which file went into which night, instead of inferring it.
- [checksum-files](checksum-files.md): checksum files, hidden names and descriptions.
- [dataset-commit-in-the-engine](dataset-commit-in-the-engine.md): the engine's part of a dataset's commit.
- [dataset-readers](dataset-readers.md): readers and merges take one version of a dataset.
- [framing-test](framing-test.md): one framing test for binary records.
- [adoption](adoption.md): adoption of earlier outputs.
- [overlap-rule](overlap-rule.md): one overlap rule.
- [window-samples](window-samples.md): samples that find a file inside a much larger one.
- [dataset-sync](dataset-sync.md): what `dataset sync` decides itself, and what it leaves to a job.
- [dataset-correction-chains](dataset-correction-chains.md): corrections that meet other changes.
- [source-column](source-column.md): corrections and withdrawals that cost only their file.
- [export-and-compaction](export-and-compaction.md): merges of one version of a dataset.
- [moved-inputs](moved-inputs.md): an input moves only by a declaration.
- [change-feed](change-feed.md): the change feed, tags, key lists and seeks in `open_table`.
- [nights-on-the-status-page](nights-on-the-status-page.md): the faults of the status page that an operator found.
- [month-benchmark](month-benchmark.md): the fixed costs of a sync, `--watch`, and the time to a late file in a month of 1.36 PB.
- [month-profile](month-profile.md): the CPU time of a month and of a merge by process, and what the cost model assumes for both.
- [dataset-job-cleanup](dataset-job-cleanup.md): the cleanup of a dataset's job.
- [partition-keys-and-series](partition-keys-and-series.md): recorded keys, series, the owner of an input, and missed dates.
- [dataset-declarations](dataset-declarations.md): a night's options are recorded before its work.
- [dataset-verdicts](dataset-verdicts.md): verdicts belong to content, corrections need a sole holder, and the advised steps.
- [dataset-stale-outputs](dataset-stale-outputs.md): outputs whose files are not their records.
- [dataset-plans-and-jobs](dataset-plans-and-jobs.md): what a job may do beyond its sync's plan.
- [dataset-requests](dataset-requests.md): the store's requests for a dataset and for earlier outputs.

## Sorting on one worker

- [run-sort](run-sort.md): sorting keys with long common prefixes.
- [merge](merge.md): merging thousands of slices.
- [vector-sort](vector-sort.md): sort, merge and record hashes with AVX2 and AVX-512.
- [cpu-time](cpu-time.md): the last CPU time of the main job, what failed, and each stage beside its limit.
- [read-back](read-back.md): hashing the stored bytes, and reading beside the last reduces.
- [reduce-cost](reduce-cost.md): 16,000 slices, zstd's parameters, and the cost of a slice.
- [reduce-on-vms](reduce-on-vms.md): a profile of the reduce phase on VMs, and cheaper slices.
- [variable-length-records](variable-length-records.md): records of variable length.
- [block-compression](block-compression.md): the codecs of run blocks.
- [field-codec](field-codec.md): runs and column frames by learned fields.
- [worker-slots](worker-slots.md): sharing memory among tasks. Its equal slots are **replaced** by its arena.
- [memory-traffic](memory-traffic.md): the limit with all cores busy. Its huge pages for tmpfs were **removed**.
- [local-io](local-io.md): buffered and direct I/O. Its reads of uncached runs are **replaced** by read-cache.
- [scratch](scratch.md): shared scratch directories and their capacity.
- [row-codec](row-codec.md): runs of text, field by field and without their keys.

## Shuffle and balance

- [push-shuffle](push-shuffle.md): why reducers pull.
- [connections](connections.md): the cost of a fetch connection.
- [batches-and-sweep](batches-and-sweep.md): fewer requests and larger disk reads. Its use of the page cache is **replaced** by read-cache.
- [read-cache](read-cache.md): the worker's own cache for runs on disk.
- [read-cache-size](read-cache-size.md): lending an idle arena to that cache.
- [read-cache-probes](read-cache-probes.md): why the mean scratch read looked small, and ranges of one batch.
- [holder-count](holder-count.md): fewer holders at 1,000 workers. Its timeouts are **replaced** by failure-policy.
- [cluster-data-path](cluster-data-path.md): task and request sizes on VMs.
- [coordinator-waits](coordinator-waits.md): the coordinator's bytes and listings while all workers are idle.
- [ten-times-the-cluster](ten-times-the-cluster.md): a job's width, and the scheduler's longest events.
- [idle-time](idle-time.md): where the main job waits on VMs, and dividing the last ranges among hosts.
- [rebalancing](rebalancing.md): balanced ranges from any sample. Its counting from blocks is **replaced** by rebalancing-at-scale.
- [external-runs](external-runs.md): merging sorted outputs without maps.
- [rebalancing-at-scale](rebalancing-at-scale.md): counting from sparse key indexes.
- [cuts](cuts.md): a range bound inside a block is made cheap, instead of making the sample better.
- [shuffle-packets](shuffle-packets.md): retransmissions and packets of the shuffle.

## Coordinator and failures

- [scheduler](scheduler.md): what is logged, and the first simulator. Its plan hash is **replaced** by runs-belong-to-files.
- [state-log](state-log.md): fencing in a log that is truncated.
- [coordinator-takeover](coordinator-takeover.md): when a standby takes over.
- [coordinator-memory](coordinator-memory.md): memory with many files and ranges.
- [failure-policy](failure-policy.md): relative health, lost work and one budget.
- [priorities](priorities.md): an outranked job finishes its running tasks.
- [health-rules](health-rules.md): what each health rule saves in the simulator, and three that were deleted.
- [holder-liveness](holder-liveness.md): telling a busy holder from an unreachable one.
- [fault-costs](fault-costs.md): what a lost worker or store host costs, and why.
- [host-faults](host-faults.md): a slow disk and a partition on hosts with several workers.
- [run-recovery](run-recovery.md): lost streams are recomputed in segments, and without finished ranges.
- [run-storage](run-storage.md): runs in a store, for preemptible hosts, drains and small disks.
- [replaced-hosts](replaced-hosts.md): a prepared night on real hosts, a quarter of which are destroyed and replaced.
- [run-replication](run-replication.md): copying runs to a second host; measured and rejected.
- [overlapped-waits](overlapped-waits.md): overlapping the requests of a job's start, seal and commit.
- [waiting-for-the-log](waiting-for-the-log.md): what waits for the state log, and a shorter takeover.
- [lost-workers](lost-workers.md): reruns, blame and run storage after many losses.
- [coordinator-cpu](coordinator-cpu.md): the coordinator's CPU time in a seal and a commit.

## Storage

- [s3-client](s3-client.md): the HTTP client and its CPU cost.
- [s3-request-size](s3-request-size.md): request sizes on distributed MinIO.
- [hedged-reads](hedged-reads.md): one rule for a store's latency tail.
- [lost-store-server](lost-store-server.md): why reruns waited a minute after a silent loss.
- [storage-errors](storage-errors.md): which errors to wait for.
- [root-markers](root-markers.md): root markers.
- [store-trust](store-trust.md): conditional writes without quorum, and other unreliable replies.
- [minio-parity](minio-parity.md): a parity with which MinIO loses no confirmed object.

## Output and readers

- [block-checksums](block-checksums.md): checking every byte that a reader returns.
- [compressed-output](compressed-output.md): seekable zstd range files.
- [record-frames](record-frames.md): zstd frames from record-aware matches.
- [key-lookup](key-lookup.md): finding a key or a shard without an index.
- [python-client](python-client.md): the Python package is a client of `rangesort read`.
- [command-times](command-times.md): every command beside release 1.2; the pipe to Python, and 100,000 small files.
- [measurements-2.0](measurements-2.0.md): other payloads, skewed keys, Spark and DuckDB.
- [merged-reads](merged-reads.md): several outputs as one, and typed rows.
- [pinned-selections](pinned-selections.md): what a pinned URL keeps of its selection.
- [merge-speed](merge-speed.md): prefetching in a merge, and its search for boundaries.

## Operations

- [deployment](deployment.md): defaults and procedures.
- [nightly-late-files](nightly-late-files.md): late and repeated files in the nightly script. **Replaced** by dataset-log.
- [operator-trial](operator-trial.md): the signals that a night with faults lacked.
- [status-estimates](status-estimates.md): speed, finish time and the deadline warning.
- [status-page](status-page.md): refreshing the page during faults.
- [manual-details](manual-details.md): internals and exceptions that were cut from the manual.
- [manual](manual.md): what the manual keeps, and where the rest went.

## Testing and measurement

- [time-profile](time-profile.md): where the time of the main job goes, beside its limit.
- [release-2.0](release-2.0.md): the testers' scripts, upgrades from each release, and the packages.
- [tests-of-release-2.0](tests-of-release-2.0.md): what independent testers ran and found.
- [promises-2.0](promises-2.0.md): each promise of release 2.0, checked on its final commit.
- [simulator](simulator.md): the real coordinator under modelled load.
- [seeded-months](seeded-months.md): the oracle of the seeded months.
- [budget-seeds](budget-seeds.md): simulator seeds that repeated too much work, and their causes.
- [audit](audit.md): checking client histories against the guarantees.
- [audit-of-promises](audit-of-promises.md): histories under faults, checked from outside.
- [audit-of-environments](audit-of-environments.md): histories on sshfs, partitioned networks and other stores.
- [checks](checks.md): sanitizers and CI time.
- [ci-time](ci-time.md): caches, idle steps and the order of tests.
- [test-races](test-races.md): finding and removing races in the tests.
- [baseline](baseline.md): the first complete version, for comparisons.
- [cluster-benchmark](cluster-benchmark.md): one command for a measurement on VMs.
- [depot-files-on-vms](depot-files-on-vms.md): 500 GB of depot files, 10 and 40 TB, and what they changed.
- [projection](projection.md): the cost model for 40 and 400 TB. Its separate plan above 8.6 TB is **replaced** by one planner.
- [cost-of-fixes](cost-of-fixes.md): the fixes since release 1.2, timed against it.
- [tests-of-release-1.3](tests-of-release-1.3.md): what became of the tests of release 1.3.
- [release-1.3](release-1.3.md): the checks of that release, and the leads that remain.
- [promises-1.3](promises-1.3.md): each promise, how it was checked, and the result.
- [contradictions](contradictions.md): statements of the manual of 1.2 that contradicted each other.
- [measurements-1.1](measurements-1.1.md): the full tables up to release 1.1.
- [measurements-before-2.0](measurements-before-2.0.md): the figures of 1.0 to 1.3 and of development commits, and the calibration of the cost model.
- [ledger-test](ledger-test.md): an oracle that knows only deliveries and declarations, and expected failures that follow the journal.
- [review-of-changed-tests](review-of-changed-tests.md): an independent review of the tests that the fixes of 2.0's bugs changed.
- [history-check-of-the-fixes](history-check-of-the-fixes.md): clients' histories under faults, checked after the fixes of 2.0's bugs.
- [simulator-checks-after-a-shift-of-timing](simulator-checks-after-a-shift-of-timing.md): three checks of the simulator that were wrong, and their review.
- [deterministic-expected-failures](deterministic-expected-failures.md): expected failures that could pass by chance.
- [review-of-speed-changes](review-of-speed-changes.md): an independent review of the tests and promises that the speed work changed.

## Bugs

Model testers found most of these: 1 to 121 in release 1.2, and 501 to 800 in release 2.0. The state `continued` means that a later entry, which the file names, has the remainder.

| Bug | Effect | State |
|---|---|---|
| [1](bug-001-timer-skips-dst-day.md) | The timer skips the day on which daylight saving time starts | fixed |
| [2](bug-002-night-without-output.md) | A night with files but no output is never reported | fixed |
| [3](bug-003-empty-night-skips-late-check.md) | An empty or failed night does not check the preceding nights | fixed |
| [4](bug-004-shards-of-changing-outputs.md) | Shards of a night's glob lose or repeat records when a late output appears | fixed |
| [5](bug-005-resumed-sort-ignores-changes.md) | A resumed `sort` publishes a file that was deleted or replaced | fixed |
| [6](bug-006-stale-manifest-counts-as-success.md) | An old leader's manifest, of other input, counts as the job's success | fixed |
| [7](bug-007-output-beneath-mount-point.md) | After an unmount, the output is published beneath the mount point | continued |
| [8](bug-008-absent-input-mount.md) | An absent input mount is taken for deleted files | fixed |
| [9](bug-009-absent-state-mount.md) | A short absence of the state's mount loses jobs and corrupts the log | fixed |
| [10](bug-010-restored-state-deletes-published-files.md) | A restored state deletes the ranges of a moved manifest on S3 | fixed |
| [11](bug-011-stale-digest.md) | `--exclude-sorted` skips a file by the digest of its previous version | fixed |
| [12](bug-012-backup-hides-correction.md) | A corrected file passes as late if its old content still exists | fixed |
| [13](bug-013-copy-of-deleted-output.md) | After month end, a copy that a night had skipped is sorted again | fixed |
| [14](bug-014-resorted-night-drops-skipped-copy.md) | Sorting a night again drops a file that the next night had skipped | fixed |
| [15](bug-015-superseded-late-job-publishes.md) | A late job publishes after its night was sorted again | fixed |
| [16](bug-016-concurrent-nights.md) | Two nights that run at once both sort one file | fixed |
| [17](bug-017-glob-omits-unfinished-night.md) | A month's glob silently omits a failed or unfinished night | fixed |
| [18](bug-018-merge-drops-warnings.md) | A merged month loses its nights' warnings about omitted and withdrawn files | fixed |
| [19](bug-019-verify-ignores-replaced-duplicate.md) | `verify --input` passes although a replaced duplicate's records are in no output | fixed |
| [20](bug-020-restored-state-misreports-output.md) | After a state restore, a repeat answers from the backup | fixed |
| [21](bug-021-sort-attaches-across-stores.md) | `sort` attaches to a `sort` on another S3 store | fixed |
| [22](bug-022-submit-succeeds-for-other-input.md) | A waiting `submit` exits 0 for another command's input | fixed |
| [23](bug-023-preallocated-upload.md) | A stalled, preallocated upload is published with its zeros | continued |
| [24](bug-024-glob-matches-bytes.md) | `?` and `[...]` match bytes | fixed |
| [25](bug-025-exclude-is-ignored.md) | `--exclude` is ignored through a link, and for named files in an excluded directory | fixed |
| [26](bug-026-final-slash-of-glob.md) | A glob's final slash is ignored | fixed |
| [27](bug-027-json-exclusion-accepts-incomplete-output.md) | `--exclude '*.json'` turns off the refusal of an incomplete output | fixed |
| [28](bug-028-removed-source-is-not-listed.md) | A pattern that matches above the input hides `removed_sources` | fixed |
| [29](bug-029-window-silently-off.md) | The window is off on a date without midnight, and with month directories | fixed |
| [30](bug-030-archived-second-input.md) | With two inputs, archiving one hides the late files of the other | fixed |
| [31](bug-031-late-output-not-verified.md) | A night is called complete although its late output is damaged | continued |
| [32](bug-032-correction-with-equal-time.md) | A correction that keeps size and modification time counts as sorted | fixed |
| [33](bug-033-late-output-stat-error.md) | A late output whose `stat` fails is ignored | fixed |
| [34](bug-034-reused-inode.md) | A new file that reuses a sorted file's inode is not reported as late | fixed |
| [35](bug-035-moved-input-of-1-0.md) | Moving the input of nights that 1.0 sorted sorts them a second time | fixed |
| [36](bug-036-continued-job-leaves-files-out.md) | A continued job leaves out a new or repaired file although it keeps no range | fixed |
| [37](bug-037-command-attaches-to-weaker-job.md) | A command without `--max-bad-files` attaches to a job that has it | fixed |
| [38](bug-038-repeat-erases-late-bad-file.md) | A repeat erases a late bad file from the status | fixed |
| [39](bug-039-stale-manifest-revives-deleted-output.md) | On S3, an old leader writes its manifest into a deleted output | fixed |
| [40](bug-040-downgrade-deletes-checksums.md) | The documented downgrade to 1.0 deletes a file of a published S3 output | continued |
| [41](bug-041-moved-output-reports-old-url.md) | The command for a moved output reports the old URL | fixed |
| [42](bug-042-deleted-log-files.md) | Log files that are deleted under a leader lose the jobs that it accepts afterwards | fixed |
| [43](bug-043-small-worker-cannot-decode.md) | A small worker makes a re-sent file "changed", and fails `verify` | fixed |
| [44](bug-044-merged-read-hides-late-file.md) | A merged read hides the warning about a late file that no other output holds | fixed |
| [45](bug-045-first-output-hides-late-outputs.md) | Reading a night's first output alone does not warn that late outputs exist | fixed |
| [46](bug-046-python-thread-after-main.md) | Python threads read no record of a zstd output once the main thread has returned | fixed |
| [47](bug-047-read-drops-brackets.md) | `read '[12]'` loses its brackets, and reads another output | fixed |
| [48](bug-048-merge-and-read-order-ties.md) | One glob orders equal keys differently in a merge and in a read | fixed |
| [49](bug-049-caching-mount-hides-input.md) | A caching mount hides a new file | continued |
| [50](bug-050-mixed-versions.md) | A writer that uses `mmap`, `O_DIRECT` or the mount's server gives an output of two mixed versions | continued |
| [51](bug-051-object-hides-prefix.md) | On MinIO, an object hides a prefix | continued |
| [52](bug-052-misaligned-lines-with-nul.md) | Misaligned lines with a NUL byte are sorted | continued |
| [53](bug-053-grown-copies.md) | A grown copy with a short or constant head, and a copy of a range file, are sorted twice | continued |
| [54](bug-054-partial-outage-omits-files.md) | `--max-bad-files` omits intact files during a partial outage | fixed |
| [55](bug-055-damaged-staged-range.md) | A range that is damaged in storage before the commit is published | fixed |
| [56](bug-056-unreadable-input-list.md) | A job succeeds with an input list that its readers refuse | fixed |
| [57](bug-057-store-ignores-condition.md) | A store that ignores `If-None-Match` lets a delayed PUT replace a segment or a manifest | continued |
| [58](bug-058-missing-trailing-frames.md) | A compressed file that lacks whole trailing members or frames is accepted | continued |
| [59](bug-059-unchecked-maps-and-suppressed-warnings.md) | The commit's count comes from the maps alone, and late-file warnings can be suppressed | fixed |
| [60](bug-060-state-keeps-input-lists.md) | Finished jobs grow the state until the coordinator aborts | fixed |
| [61](bug-061-hung-scratch-disk.md) | One hung scratch disk stops the job | fixed |
| [62](bug-062-excluded-sources-share-limit.md) | The nightly command refuses every night once the excluded nights total 1.4 million files | fixed |
| [63](bug-063-drain-of-only-large-worker.md) | Draining the only worker that can decode a file blocks the queue | fixed |
| [64](bug-064-unreadable-parent-blocks-commit.md) | A permanent error of the last fsync blocks the cluster | fixed |
| [65](bug-065-slow-segment-takeover-loop.md) | A slow log segment causes takeovers without end | fixed |
| [66](bug-066-abort-without-descriptors.md) | A process aborts without a free file descriptor | fixed |
| [67](bug-067-foreign-scratch-directory.md) | A worker adopts another user's directory | fixed |
| [68](bug-068-late-output-access.md) | The late output of a restricted night is readable by every user | fixed |
| [69](bug-069-state-readable-by-others.md) | Every local user can read sort keys in the state log | fixed |
| [70](bug-070-quadratic-input-list.md) | --input-list with --exclude-sorted takes quadratic time | fixed |
| [71](bug-071-commit-without-large-worker.md) | A commit waits for a large worker to compare a file | fixed |
| [72](bug-072-worker-exceeds-memory.md) | A worker exceeds its memory limit | fixed |
| [73](bug-073-duplicate-check-blocks-coordinator.md) | The duplicate check blocks the coordinator | fixed |
| [74](bug-074-forked-python-child-hangs.md) | A forked Python child never exits | fixed |
| [75](bug-075-drained-with-runs.md) | A worker is listed as drained while its disk holds records | fixed |
| [76](bug-076-log-injection.md) | File names reach the logs unescaped | fixed |
| [77](bug-077-stale-pid-file.md) | After a reboot, start_host.sh can exit 0 without workers | fixed |
| [78](bug-078-losses-postpone-shortage.md) | Each lost worker postpones the failure of a job that cannot fit | fixed |
| [79](bug-079-unreadable-log-segment.md) | A partly stored log segment blocks all jobs, and submit hides a failure | continued |
| [80](bug-080-unbounded-exit-threads-and-read.md) | A blocked task, a failed thread creation and a read of many outputs are not handled | fixed |
| [81](bug-081-preparation-without-mount.md) | One `--prepare` while the input is unmounted deletes the day's runs | fixed |
| [82](bug-082-lost-runs-count-as-scratch.md) | Lost runs of a stopped job count as used scratch | fixed |
| [83](bug-083-neighbouring-output-refuses-repeat.md) | A repeat exits 2 once a neighbouring night's output appears or is deleted | fixed |
| [84](bug-084-last-listing-timeout.md) | A slow or stalled last listing leaves a permanent `input_warning` | fixed |
| [85](bug-085-damaged-s3-night-blocks-next.md) | On S3, a damaged preceding night prevents tonight's job | fixed |
| [86](bug-086-nightly-exit-statuses.md) | Wrong exit statuses for late jobs, an empty night and a night of copies | fixed |
| [87](bug-087-missing-alerts.md) | No alert fires for an omitted file or a refused night | fixed |
| [88](bug-088-s3-glob-fails-during-job.md) | On S3, a glob cannot read finished nights while a matching job is unfinished | fixed |
| [89](bug-089-short-outage-fails-job.md) | A short outage fails a job in a listing, or after an earlier outage | fixed |
| [90](bug-090-one-failed-scratch-directory.md) | One failed scratch disk of several fails the job | fixed |
| [91](bug-091-damaged-run-with-full-peers.md) | One damaged run fails the job if the other workers are full | fixed |
| [92](bug-092-failed-disk-on-large-worker.md) | A failed disk on the large worker fails a job that a smaller one could run | fixed |
| [93](bug-093-documented-scratch-too-small.md) | Scratch of the documented size is not enough | continued |
| [94](bug-094-runs-expire-after-72-hours.md) | Workers delete runs after 72 hours, whatever --retain-failed says | continued |
| [95](bug-095-drain-drops-runs.md) | Drain deletes the runs of a job that is not running | fixed |
| [96](bug-096-forgotten-runs.md) | After a loss of state, a job can neither use nor delete its own runs | fixed |
| [97](bug-097-discarded-ranges-fill-output.md) | A continued job keeps the ranges that it discards | continued |
| [98](bug-098-bad-stream-exhausts-scratch.md) | The runs of a bad stream exhaust scratch | fixed |
| [99](bug-099-lower-memory-restarts-sort.md) | Sort with a lower --memory starts from zero | continued |
| [100](bug-100-overestimated-stream.md) | An overestimated stream fails the plan | fixed |
| [101](bug-101-resent-object-is-bad.md) | An S3 object that is deleted and sent again is called unreadable | fixed |
| [102](bug-102-expected-count-with-copy.md) | With a skipped raw copy, no --expect-records value is accepted | fixed |
| [103](bug-103-named-link-loses-extension.md) | A named link to a compressed file is refused | fixed |
| [104](bug-104-foreign-manifest.md) | Another program's _manifest.json refuses the input | fixed |
| [105](bug-105-remaining-ranges-refused.md) | The remaining ranges of a damaged output are refused as duplicates | fixed |
| [106](bug-106-upload-refuses-plain-objects.md) | On S3, an unfinished upload makes --prepare refuse objects without an extension | fixed |
| [107](bug-107-verify-fails-correct-outputs.md) | `verify --input` fails correct outputs | fixed |
| [108](bug-108-unchanged-input-reported-changed.md) | Unchanged input is reported as changed | fixed |
| [109](bug-109-s3-glob-lists-every-range.md) | On S3, a glob of over 64 outputs lists every range, and is refused for a year | fixed |
| [110](bug-110-completed-upload-warns.md) | A completed upload warns for ever | fixed |
| [111](bug-111-read-exits-2-after-records.md) | `read` exits 2 after it has written records | fixed |
| [112](bug-112-python-follows-moved-link.md) | Python reports damage when a link to the output moves | fixed |
| [113](bug-113-gateway-replies-misclassified.md) | A truncated reply counts as damage, and a gateway's 404 as absence | fixed |
| [114](bug-114-output-directory-with-mapped-owner.md) | An empty output directory fails the commit on a mount that maps owners | fixed |
| [115](bug-115-state-with-lost-and-found.md) | `lost+found` in `--state` stops the coordinator | fixed |
| [116](bug-116-events-show-undurable-cancellation.md) | Events shows a cancellation that a restart takes back | fixed |
| [117](bug-117-status-inaccuracies.md) | The status drops advice and warnings, misestimates, and misses lost workers | fixed |
| [118](bug-118-needless-slow-verdicts.md) | Wrong or forgotten slow verdicts redo surviving runs | continued |
| [119](bug-119-restarted-reruns-and-missing-backups.md) | A brief reconnection restarts running reruns, and a slow stream gets no backup | continued |
| [120](bug-120-host-loss-at-scale.md) | The fix for excess reruns after a host loss is not shown on real processes | fixed |
| [121](bug-121-small-waits-and-refusals.md) | Small needless waits and refusals | fixed |
| [122](bug-122-next-night-sorts-excluded-file.md) | The next night publishes a file that a night had excluded | fixed |
| [123](bug-123-keep-applies-to-other-nights.md) | `--duplicate-files keep` for one night sorts another night's grown file again | fixed |
| [124](bug-124-late-output-outlives-first.md) | A repeat sorts files twice if only a night's first output was deleted | fixed |
| [125](bug-125-late-output-inside-first.md) | An output URL that ends with `//` puts the late output inside the first one | fixed |
| [126](bug-126-detached-late-job.md) | With `--detach`, an unpublished late output counts as complete | fixed |
| [127](bug-127-timer-without-local-time.md) | The timer has no event on a date without 00:30 | fixed |
| [128](bug-128-late-output-with-other-key.md) | After a change of key, a late output gets the new key | fixed |
| [129](bug-129-damaged-metadata-blocks-nights.md) | One damaged metadata file prevents the next three nights | fixed |
| [130](bug-130-expected-count-in-config.md) | `expect_records` in the configuration file blocks late files | fixed |
| [131](bug-131-corrected-options-refuse-repeat.md) | With a corrected header or compression option, a repeat sorts no omitted file | fixed |
| [132](bug-132-empty-file-refuses-repeat.md) | An empty file makes a night's repeat exit 2 once the next night exists | fixed |
| [133](bug-133-removed-file-warns-permanently.md) | Removing a duplicate or moving a misfiled file leaves a correct night at status 4 | fixed |
| [134](bug-134-restored-state-revives-cancelled-job.md) | A restored state publishes a job that was cancelled after the backup | continued |
| [135](bug-135-alerts-for-jobs-without-work.md) | Alerts stay on for jobs that have no work left | fixed |
| [136](bug-136-restart-abandons-scratch-subdirectory.md) | A restarted worker abandons its runs on a shared --scratch | fixed |
| [137](bug-137-late-check-raises-no-alert.md) | No metric shows a file that only a later night's check finds | fixed |
| [138](bug-138-start-host-ignores-exit.md) | Start_host.sh exits 0 although a service exits at once | fixed |
| [139](bug-139-cluster-ready-without-own-workers.md) | Cluster --coordinator counts other hosts' workers as its own | fixed |
| [140](bug-140-http-without-secret-file.md) | --http listens beyond loopback without an explicit secret file | fixed |
| [141](bug-141-reused-url-hides-omitted-file.md) | A merged read hides an omitted file if a later night reuses its URL | continued |
| [142](bug-142-verify-ignores-late-bad-file.md) | `verify --input` passes although a late truncated or unfinished file is in no output | fixed |
| [143](bug-143-shards-of-resorted-night.md) | Shards of one URL mix two outputs if the night is sorted again | continued |
| [144](bug-144-exclude-path-is-not-normalized.md) | `--exclude` with `..`, `//` or a scheme matches nothing | fixed |
| [145](bug-145-config-exclusions-overridden.md) | The nightly script drops a configuration's `exclude_sorted` | fixed |
| [146](bug-146-shard-divides-padded-parcel.md) | A shard divides a parcel whose id is padded with spaces and with NUL bytes | fixed |
| [147](bug-147-empty-value-takes-next-argument.md) | `--option=` takes the next argument | fixed |
| [148](bug-148-header-prefix-is-expanded.md) | The header prefix `~` becomes the home directory | fixed |
| [149](bug-149-glob-skips-underscore-output.md) | `read 'dir/*'` skips an output named `_x` without a message | fixed |
| [150](bug-150-python-empty-ca-bundle.md) | With an empty `AWS_CA_BUNDLE`, Python accepts any certificate | fixed |
| [151](bug-151-python-uses-proxy.md) | The Python reader uses `http_proxy` | fixed |
| [152](bug-152-python-prints-session-token.md) | Python prints a session token that ends in CR, and raises unlisted exceptions | fixed |
| [153](bug-153-python-ignores-rotated-credentials.md) | The Python reader does not reread a rotated credentials file | fixed |
| [154](bug-154-python-short-outage.md) | An S3 outage of 20 s fails a Python read | fixed |
| [155](bug-155-duckdb-buffers-table.md) | A slow DuckDB query holds the whole table in memory | fixed |
| [156](bug-156-aws-config-misparsed.md) | The program misparses two forms of the AWS configuration | fixed |
| [157](bug-157-script-host-without-mount.md) | A nightly command on a host without the outputs' mount excludes nothing | fixed |
| [158](bug-158-emptied-file-is-not-listed.md) | A file that is emptied, or overwritten with a sorted file, after the seal is in no list | fixed |
| [159](bug-159-attached-record-count-is-dropped.md) | `submit --expect-records` exits 0 for another count after it attached to a job | fixed |
| [160](bug-160-scratch-unmount-leaks-runs.md) | A short absence of the scratch mount leaks every run | fixed |
| [161](bug-161-failed-urgent-job-keeps-scratch.md) | A failed urgent job fails the job that it suspended | fixed |
| [162](bug-162-drain-discards-ranges.md) | Draining the large workers discards the accepted ranges at once | fixed |
| [163](bug-163-slow-deletion-fails-next-job.md) | A job fails while the preceding job's runs are being deleted | fixed |
| [164](bug-164-power-loss-revives-staging.md) | A power loss brings back the deleted staging directory | fixed |
| [165](bug-165-lost-worker-runs-on-shared-scratch.md) | A lost worker's runs stay on a shared scratch disk | fixed |
| [166](bug-166-replaced-scratch-disk.md) | A running worker never uses a replaced scratch disk | fixed |
| [167](bug-167-rename-not-probed.md) | Output storage without rename is not refused before the work | fixed |
| [168](bug-168-next-night-discards-ranges.md) | A failed night loses its ranges once a neighbouring night is published | fixed |
| [169](bug-169-one-host-without-output-mount.md) | One host that cannot write the output fails the job | fixed |
| [170](bug-170-restored-file-keeps-status-4.md) | A prepared file that is removed and restored leaves status 4 | fixed |
| [171](bug-171-merge-misses-late-files-of-nights.md) | A month's merge lists late files only for nights without exclusions | fixed |
| [172](bug-172-incomplete-put-delays-takeover.md) | On MinIO, a leader that pauses inside a log PUT delays the takeover | continued |
| [173](bug-173-late-outputs-of-linked-night.md) | --exclude-sorted misses the late outputs of a night that is a symbolic link | fixed |
| [174](bug-174-merge-lacks-late-output.md) | A merge that lacks a night's late output is silent once the input is archived | fixed |
| [175](bug-175-upper-case-hex-prefix.md) | A text key that starts with 0X is parsed as hex | fixed |
| [176](bug-176-hung-mount-at-the-seal.md) | A hung mount at the seal gives no `blocked_reason`, and `cancel` hangs | fixed |
| [177](bug-177-late-copy-warns.md) | An exact copy that arrives during the night's job is reported as missing for good | fixed |
| [178](bug-178-runs-of-dropped-cluster-workers.md) | After cluster --workers is lowered, the dropped workers' runs stay | fixed |
| [179](bug-179-python-credential-errors.md) | Python reports invalid S3 settings as a missing output | fixed |
| [180](bug-180-long-name-hides-unfinished-output.md) | A glob silently omits an unfinished output with a long name | fixed |
| [181](bug-181-scratch-timeouts-stop-the-job.md) | Scratch reads that time out stop the job | fixed |
| [182](bug-182-restored-job-id-is-reused.md) | After a state restore, a night that is sorted again keeps its job id | fixed |
| [183](bug-183-interrupted-call-is-permanent.md) | An interrupted system call counts as a permanent error | fixed |
| [184](bug-184-undated-input-is-sorted-again.md) | A file of an undated input is sorted again every fourth night | fixed |
| [185](bug-185-decided-night-blocked-by-copy.md) | A night in `commit_unknown` can be neither repeated nor cancelled | fixed |
| [186](bug-186-full-worker-repeats-maps.md) | A worker without scratch repeats maps that cannot succeed | fixed |
| [187](bug-187-gateway-page-confirms-commit.md) | A gateway's page with status 200 confirms a file of the commit | fixed |
| [188](bug-188-failed-stat-duplicates-worker-id.md) | One failed stat of a shared scratch gives two workers one id | fixed |
| [189](bug-189-outage-marks-worker-as-failed.md) | A brief outage makes a healthy worker count as failed | fixed |
| [190](bug-190-verification-waits-for-job.md) | A verification waits for a running job's whole phase | fixed |
| [191](bug-191-gateway-reply-omits-late-file.md) | One gateway reply makes a late job omit an intact file | fixed |
| [192](bug-192-path-error-changes-input.md) | An I/O error on one path changes a job's input | fixed |
| [193](bug-193-credentials-written-in-steps.md) | Credentials that are written key by key fail a waiting job | fixed |
| [194](bug-194-nightly-verification-ignores-timeout.md) | The nightly command ignores `--timeout` while it verifies | fixed |
| [195](bug-195-next-night-ignores-removed-file.md) | The next night exits with 0 although a night lacks a removed prepared file | fixed |
| [196](bug-196-header-recipe-refuses-prepared-night.md) | The header recipe leaves a prepared night refused | fixed |
| [197](bug-197-sort-leaks-staged-ranges.md) | An interrupted `sort` leaves its ranges if another job publishes first | fixed |
| [198](bug-198-new-plans-delay-blocked-reason.md) | Each new plan restarts the wait for a blocked_reason | fixed |
| [199](bug-199-manifest-of-deleted-ranges-succeeds.md) | On S3, a manifest of deleted ranges counts as a job's success | fixed |
| [200](bug-200-stalls-without-blocked-reason.md) | A job with stalled and paused workers has no `blocked_reason` | fixed |
| [201](bug-201-state-format-not-raised.md) | Release 1.2 opens a state that it cannot interpret | fixed |
| [202](bug-202-one-s3-client-for-each-output.md) | The Python reader creates one S3 client for each output | fixed |
| [203](bug-203-glob-skips-unfinished-underscore-output.md) | A glob does not name an unfinished output `_x` | fixed |
| [204](bug-204-generate-refuses-its-partial-output.md) | `generate` refuses its own partial output | fixed |
| [205](bug-205-detach-ignores-confirmation.md) | `submit --detach` reports success for a commit of other input | fixed |
| [206](bug-206-packages-follow-umask.md) | Packages that are built under a strict umask lock other users out | fixed |
| [207](bug-207-failed-disk-ends-shortage-handling.md) | One worker's failed disk ends the handling of a scratch shortage | fixed |
| [208](bug-208-read-only-first-scratch-disk.md) | A worker whose first scratch disk is read-only cannot start | fixed |
| [209](bug-209-no-worker-is-listed-as-lost.md) | No worker is listed as lost if none returns after a restart | fixed |
| [210](bug-210-verify-applies-exclude-to-named-files.md) | `verify --input` leaves out named files below a directory that the job's `--exclude` matches | fixed |
| [211](bug-211-exhausted-disk-is-not-avoided.md) | A scratch disk that gives ENOSPC while it reports free bytes is never avoided | fixed |
| [212](bug-212-refused-read-makes-copy-late.md) | One refused read of a skipped copy at the commit gives a permanent warning | fixed |
| [230](bug-230-correction-in-two-versions.md) | A correction across two partitions takes two versions | fixed |
| [231](bug-231-night-before-the-first.md) | A first night whose command recorded nothing is not sorted by later nights | fixed |
| [232](bug-232-renamed-and-replaced.md) | A file that is renamed and replaced between two syncs counts as new | continued |
| [260](bug-260-move-is-not-recognized.md) | A corrected file of a moved input is sorted beside its old content | fixed |
| [261](bug-261-stale-file-keeps-corrected-content.md) | A stale file in the former input keeps corrected content | fixed |
| [262](bug-262-second-input-counts-as-a-move.md) | A second input directory replaces the files of the first | fixed |
| [263](bug-263-withdrawal-of-a-former-url.md) | The withdrawal of a moved and corrected file's former URL removes nothing | fixed |
| [264](bug-264-correction-with-another-compression.md) | A correction with another compression suffix is sorted beside the old content | fixed |
| [300](bug-300-repeat-refused-for-a-vanished-file.md) | A repeated command is refused if a file vanishes during its comparison | fixed |
| [301](bug-301-stream-reruns-exceed-the-budget.md) | Optional maps of compressed input exceed their budget | continued |
| [302](bug-302-two-record-kinds-are-refused.md) | Valid records of two kinds are refused for a false period | continued |
| [303](bug-303-sample-exceeds-a-small-slot.md) | A sample of zstd input aborts a small worker | fixed |
| [304](bug-304-repeat-ignores-a-withdrawal.md) | A finished job is reported as current after a withdrawal from its input | fixed |
| [305](bug-305-export-and-file-under-one-url.md) | One URL with an export of a moved dataset and its source is sorted twice | fixed |
| [306](bug-306-merge-forgets-dropped-records.md) | A source of a merge of deduplicated outputs is skipped | fixed |
| [307](bug-307-source-of-an-input-output-arrives-late.md) | A dataset sorts a file that an output in its input already held | fixed |
| [308](bug-308-stored-runs-exceed-worker-memory.md) | A holder of stored text runs exceeds its memory | continued |
| [309](bug-309-no-spreading-after-a-takeover.md) | Runs are not spread after a takeover | continued |
| [340](bug-340-discarded-file-is-rewritten.md) | A file that an expiry gave up is ignored after it is rewritten | fixed |
| [341](bug-341-lost-entry-without-output.md) | The loss of the newest log entries is silent if they published nothing | fixed |
| [350](bug-350-checksum-file-beside-a-glob.md) | A checksum file of another name beside a glob is not applied | fixed |
| [351](bug-351-hidden-data-with-a-suffix.md) | A hidden data file with the suffix of a description or a backup is skipped | fixed |
| [352](bug-352-remote-path-becomes-a-directory.md) | A remote path such as `host:out` becomes a local directory | fixed |
| [353](bug-353-unadopted-output-called-deleted.md) | Adoption calls an output in the root deleted | fixed |
| [354](bug-354-inventory-exceeds-worker-memory.md) | A worker that reconnects after mapping many files exceeds its memory | fixed |
| [355](bug-355-churn-has-no-blocked-reason.md) | A job that keeps losing workers has no `blocked_reason` | fixed |
| [405](bug-405-long-record-prevents-export.md) | A long text record prevents an export | fixed |
| [406](bug-406-repeated-export-after-vacuum.md) | A repeated export fails after a vacuum | fixed |
| [407](bug-407-export-read-with-its-night.md) | An export was read together with its own night | fixed |
| [408](bug-408-export-of-a-moved-dataset.md) | An export is not compared with its dataset after a move | fixed |
| [435](bug-435-concurrent-commands-abort-each-other.md) | Two nightly commands abort each other's transactions | fixed |
| [436](bug-436-run-lost-as-its-mount-returns.md) | A run is dropped as its mount returns | fixed |
| [501](bug-501-acknowledged-change-is-applied-by-later-correction.md) | Acknowledged change is applied by later correction | fixed |
| [502](bug-502-rebuild-accepts-refused-change.md) | Rebuild accepts refused change | fixed |
| [503](bug-503-acknowledged-missed-night-hides-late-file.md) | Acknowledged missed night hides late file | fixed |
| [504](bug-504-pending-overlap-is-sorted-after-31-nights.md) | Pending overlap is sorted after 31 nights | fixed |
| [505](bug-505-acknowledged-copy-is-sorted-after-correction.md) | Acknowledged copy is sorted after correction | fixed |
| [506](bug-506-advice-for-cut-copy-loses-or-doubles-records.md) | Advice for cut copy loses or doubles records | fixed |
| [507](bug-507-acknowledging-nearest-missed-night-hides-earlier-ones.md) | Acknowledging nearest missed night hides earlier ones | fixed |
| [508](bug-508-verify-fails-for-acknowledged-change.md) | Verify fails for acknowledged change | fixed |
| [509](bug-509-withdrawal-of-a-night-removes-another-nights-file.md) | Withdrawal of a night removes another nights file | fixed |
| [510](bug-510-copy-loses-its-records-after-second-correction.md) | Copy loses its records after second correction | fixed |
| [511](bug-511-acknowledged-change-of-deleted-file-retracts-records.md) | Acknowledged change of deleted file retracts records | fixed |
| [512](bug-512-correction-after-resend-keeps-old-records.md) | Correction after resend keeps old records | fixed |
| [513](bug-513-withdrawal-of-copy-leaves-its-corrected-records.md) | Withdrawal of copy leaves its corrected records | fixed |
| [514](bug-514-partition-scope-never-sorts-earlier-aliases.md) | Partition scope never sorts earlier aliases | fixed |
| [515](bug-515-unpadded-month-gives-undated-input-to-older-night.md) | Unpadded month gives undated input to older night | fixed |
| [516](bug-516-second-series-is-empty-if-first-template-matches-its-names.md) | Second series is empty if first template matches its names | fixed |
| [517](bug-517-series-that-start-together-share-their-files.md) | Series that start together share their files | fixed |
| [518](bug-518-expired-month-is-sorted-again.md) | Expired month is sorted again | fixed |
| [519](bug-519-dataset-init-merges-two-series.md) | Dataset init merges two series | fixed |
| [520](bug-520-nightly-after-backfill-sorts-resent-file-again.md) | Nightly after backfill sorts resent file again | fixed |
| [521](bug-521-overlap-with-previous-night-is-missed-in-unpadded-layout.md) | Overlap with previous night is missed in unpadded layout | fixed |
| [522](bug-522-keep-last-returns-older-night.md) | Keep last returns older night | fixed |
| [523](bug-523-compressed-correction-becomes-new-partition.md) | Compressed correction becomes new partition | fixed |
| [524](bug-524-year-placeholder-joins-partitions-of-two-years.md) | Year placeholder joins partitions of two years | fixed |
| [525](bug-525-adopted-name-blocks-all-new-nights.md) | Adopted name blocks all new nights | fixed |
| [526](bug-526-unpadded-month-forgets-separate-inputs.md) | Unpadded month forgets separate inputs | fixed |
| [527](bug-527-overdue-metric-follows-last-name.md) | Overdue metric follows last name | fixed |
| [528](bug-528-withdrawal-lists-the-reused-input-of-a-later-night.md) | Withdrawal lists the reused input of a later night | fixed |
| [529](bug-529-nightly-ignores-late-file-after-input-move.md) | Nightly ignores late file after input move | fixed |
| [530](bug-530-latest-link-takes-late-files-and-corrections.md) | Latest link takes late files and corrections | fixed |
| [531](bug-531-correction-after-declared-rename-is-added-to-old-records.md) | Correction after declared rename is added to old records | fixed |
| [532](bug-532-template-glob-takes-files-of-another-partition.md) | Template glob takes files of another partition | fixed |
| [533](bug-533-backup-directory-is-sorted-as-a-partition.md) | Backup directory is sorted as a partition | fixed |
| [534](bug-534-verify-fails-when-file-names-are-reused.md) | Verify fails when file names are reused | fixed |
| [535](bug-535-vacuum-deletes-output-outside-the-root.md) | Vacuum deletes output outside the root | fixed |
| [536](bug-536-vacuum-follows-link-in-leases.md) | Vacuum follows link in leases | fixed |
| [537](bug-537-cat-returns-retracted-records.md) | Cat returns retracted records | open |
| [538](bug-538-output-of-downgrade-at-vacuumed-path-is-ignored.md) | Output of downgrade at vacuumed path is ignored | fixed |
| [539](bug-539-vacuum-skips-outputs-of-absent-mount.md) | Vacuum skips outputs of absent mount | fixed |
| [540](bug-540-power-loss-revives-vacuumed-output.md) | Power loss revives vacuumed output | fixed |
| [541](bug-541-expire-of-a-month-ends-days-of-other-months.md) | Expire of a month ends days of other months | fixed |
| [542](bug-542-dataset-glob-selects-other-partitions.md) | Dataset glob selects other partitions | fixed |
| [543](bug-543-undelivered-night-is-reported-nowhere.md) | Undelivered night is reported nowhere | fixed |
| [544](bug-544-export-omits-night-without-warning.md) | Export omits night without warning | fixed |
| [545](bug-545-strict-export-omits-unadopted-night.md) | Strict export omits unadopted night | fixed |
| [546](bug-546-strict-read-ignores-rejected-records.md) | Strict read ignores rejected records | fixed |
| [547](bug-547-pinned-urls-lose-warning-of-expired-changes.md) | Pinned URLs lose warning of expired changes | fixed |
| [548](bug-548-pinned-urls-drop-since.md) | Pinned URLs drop since | fixed |
| [549](bug-549-night-of-acknowledged-files-is-complete.md) | Night of acknowledged files is complete | fixed |
| [550](bug-550-refused-night-raises-no-alert.md) | Refused night raises no alert | fixed |
| [551](bug-551-alerts-outlive-acknowledge-and-expire.md) | Alerts outlive acknowledge and expire | fixed |
| [552](bug-552-local-sync-commits-beneath-absent-mount.md) | Local sync commits beneath absent mount | fixed |
| [553](bug-553-repeated-command-confirms-unsynced-entry.md) | Repeated command confirms unsynced entry | fixed |
| [554](bug-554-reader-returns-unsynced-version.md) | Reader returns unsynced version | fixed |
| [555](bug-555-replaced-log-entry-is-not-detected.md) | Replaced log entry is not detected | fixed |
| [556](bug-556-abort-deletes-ranges-of-moved-manifest.md) | Abort deletes ranges of moved manifest | open |
| [557](bug-557-next-night-publishes-night-refused-for-its-count.md) | Next night publishes night refused for its count | fixed |
| [558](bug-558-declared-move-ends-recorded-exclusion.md) | Declared move ends recorded exclusion | fixed |
| [559](bug-559-coordinator-outage-drops-exclusion-of-night.md) | Coordinator outage drops exclusion of night | fixed |
| [560](bug-560-late-sorted-output-doubles-its-sources.md) | Late sorted output doubles its sources | fixed |
| [561](bug-561-dataset-accepts-other-columns.md) | Dataset accepts other columns | fixed |
| [562](bug-562-nightly-with-undated-input-breaks-root-reads.md) | Nightly with undated input breaks root reads | fixed |
| [563](bug-563-first-file-with-extra-column-blocks-dataset.md) | First file with extra column blocks dataset | fixed |
| [564](bug-564-sync-ignores-unreadable-output.md) | Sync ignores unreadable output | fixed |
| [565](bug-565-sync-misses-flipped-bit-outside-its-sample.md) | Sync misses flipped bit outside its sample | fixed |
| [566](bug-566-renamed-correction-is-added-to-original.md) | Renamed correction is added to original | open |
| [567](bug-567-reordering-correction-is-ignored-by-keep-last.md) | Reordering correction is ignored by keep last | fixed |
| [568](bug-568-rebuild-correction-takes-two-versions.md) | Rebuild correction takes two versions | fixed |
| [569](bug-569-csv-with-other-quoting-is-sorted-twice.md) | CSV with other quoting is sorted twice | fixed |
| [570](bug-570-grown-copy-beyond-31-partitions-is-sorted-again.md) | Grown copy beyond 31 partitions is sorted again | fixed |
| [571](bug-571-grown-and-corrected-copy-is-sorted-again.md) | Grown and corrected copy is sorted again | open |
| [572](bug-572-copy-of-source-with-few-samples-is-sorted-again.md) | Copy of source with few samples is sorted again | open |
| [573](bug-573-unrelated-delivery-ends-omitted-entry.md) | Unrelated delivery ends omitted entry | fixed |
| [574](bug-574-removed-late-file-leaves-no-trace.md) | Removed late file leaves no trace | fixed |
| [575](bug-575-undeclared-move-of-undated-input-keeps-old-records.md) | Undeclared move of undated input keeps old records | fixed |
| [576](bug-576-delivery-to-former-input-is-not-reported.md) | Delivery to former input is not reported | fixed |
| [577](bug-577-old-reader-returns-retracted-records.md) | Old reader returns retracted records | open |
| [578](bug-578-minio-false-404-replaces-confirmed-output.md) | MinIO false 404 replaces confirmed output | open |
| [579](bug-579-minio-restart-lets-old-leader-overwrite-log.md) | MinIO restart lets old leader overwrite log | fixed |
| [580](bug-580-minio-restart-hides-log-from-reader.md) | MinIO restart hides log from reader | fixed |
| [581](bug-581-minio-quorum-loss-omits-intact-file.md) | MinIO quorum loss omits intact file | fixed |
| [582](bug-582-output-is-published-beneath-unused-mount.md) | Output is published beneath unused mount | open |
| [583](bug-583-absent-mount-gets-new-state.md) | Absent mount gets new state | open |
| [584](bug-584-delayed-put-replaces-manifest-or-segment.md) | Delayed PUT replaces manifest or segment | fixed |
| [585](bug-585-run-cleanup-follows-link-of-another-user.md) | Run cleanup follows link of another user | fixed |
| [586](bug-586-run-storage-writes-runs-for-another-user.md) | Run storage writes runs for another user | fixed |
| [587](bug-587-changed-input-admits-files-that-a-submission-refuses.md) | Changed input admits files that a submission refuses | fixed |
| [588](bug-588-attached-command-publishes-its-excluded-file.md) | Attached command publishes its excluded file | fixed |
| [589](bug-589-late-csv-with-other-columns-replaces-failed-job.md) | Late CSV with other columns replaces failed job | fixed |
| [590](bug-590-csv-job-without-columns-omits-valid-file.md) | CSV job without columns omits valid file | fixed |
| [591](bug-591-long-header-gives-unreadable-manifest.md) | Long header gives unreadable manifest | fixed |
| [592](bug-592-restored-state-publishes-cancelled-job.md) | Restored state publishes cancelled job | fixed |
| [593](bug-593-restored-option-lost-when-epoch-is-raised.md) | Restored option lost when epoch is raised | fixed |
| [594](bug-594-undeclared-restore-publishes-cancelled-job.md) | Undeclared restore publishes cancelled job | fixed |
| [595](bug-595-cancel-confirms-published-job.md) | Cancel confirms published job | fixed |
| [596](bug-596-table-filter-loses-rows-at-null-value.md) | Table filter loses rows at null value | fixed |
| [597](bug-597-filter-on-record-column-seeks-member.md) | Filter on record column seeks member | fixed |
| [598](bug-598-checksum-file-beside-named-link-is-ignored.md) | Checksum file beside named link is ignored | fixed |
| [599](bug-599-unlistable-directory-ignores-checksum-files.md) | Unlistable directory ignores checksum files | fixed |
| [600](bug-600-unreadable-checksum-file-is-ignored.md) | Unreadable checksum file is ignored | fixed |
| [601](bug-601-distant-or-late-checksum-file-is-not-applied.md) | Distant or late checksum file is not applied | open |
| [602](bug-602-hadoop-and-object-checksums-are-skipped.md) | Hadoop and object checksums are skipped | open |
| [603](bug-603-checksum-file-adds-unnamed-file.md) | Checksum file adds unnamed file | fixed |
| [604](bug-604-merge-by-glob-omits-unfinished-output.md) | Merge by glob omits unfinished output | fixed |
| [605](bug-605-merge-by-range-glob-omits-damaged-output.md) | Merge by range glob omits damaged output | fixed |
| [606](bug-606-mistyped-json-key-collapses-unique-export.md) | Mistyped JSON key collapses unique export | fixed |
| [607](bug-607-indented-lines-have-only-null-keys.md) | Indented lines have only null keys | fixed |
| [608](bug-608-tsv-quotes-join-records.md) | TSV quotes join records | fixed |
| [609](bug-609-repeated-csv-header-becomes-record.md) | Repeated CSV header becomes record | fixed |
| [610](bug-610-change-feed-recipe-skips-the-first-night.md) | Change feed recipe skips the first night | fixed |
| [611](bug-611-change-feed-repeats-json-member.md) | Change feed repeats JSON member | fixed |
| [612](bug-612-change-feed-repeats-unchanged-records-of-large-key.md) | Change feed repeats unchanged records of large key | fixed |
| [613](bug-613-shard-version-depends-on-partition-selection.md) | Shard version depends on partition selection | fixed |
| [614](bug-614-shards-of-plain-url-mix-two-outputs.md) | Shards of plain URL mix two outputs | fixed |
| [615](bug-615-shard-version-tag-is-not-pinned.md) | Shard version tag is not pinned | fixed |
| [616](bug-616-csv-nul-byte-loses-arrow-rows.md) | CSV NUL byte loses Arrow rows | fixed |
| [617](bug-617-batches-add-null-rows-after-two-carriage-returns.md) | Batches add null rows after two carriage returns | fixed |
| [618](bug-618-batches-give-nulls-for-json-key-path.md) | Batches give nulls for JSON key path | fixed |
| [619](bug-619-second-read-after-data-loss-is-empty.md) | Second read after data loss is empty | fixed |
| [620](bug-620-command-attaches-to-job-that-excludes-its-refusal.md) | Command attaches to job that excludes its refusal | fixed |
| [621](bug-621-continued-job-keeps-file-of-dropped-include.md) | Continued job keeps file of dropped include | fixed |
| [622](bug-622-finished-job-ignores-filled-empty-file.md) | Finished job ignores filled empty file | fixed |
| [623](bug-623-raised-max-bad-records-keeps-file-omitted.md) | Raised max bad records keeps file omitted | fixed |
| [624](bug-624-continued-job-keeps-repaired-file-omitted.md) | Continued job keeps repaired file omitted | fixed |
| [625](bug-625-repeat-without-max-bad-files-reports-success.md) | Repeat without max bad files reports success | fixed |
| [626](bug-626-continued-merge-keeps-outdated-warnings.md) | Continued merge keeps outdated warnings | fixed |
| [627](bug-627-repeated-merge-drops-inherited-late-files.md) | Repeated merge drops inherited late files | fixed |
| [628](bug-628-merge-reports-repaired-file-as-omitted.md) | Merge reports repaired file as omitted | fixed |
| [629](bug-629-default-record-size-joins-shorter-records.md) | Default record size joins shorter records | fixed |
| [630](bug-630-upload-gap-is-sorted-on-fuse.md) | Upload gap is sorted on FUSE | fixed |
| [631](bug-631-empty-object-hides-directory-on-minio.md) | Empty object hides directory on MinIO | open |
| [632](bug-632-listing-cache-hides-new-file.md) | Listing cache hides new file | fixed |
| [633](bug-633-reader-denied-the-log-misses-late-output.md) | Reader denied the log misses late output | fixed |
| [634](bug-634-export-ignores-unique-in-config.md) | Export ignores unique in config | fixed |
| [635](bug-635-unique-keeps-both-paddings-of-one-value.md) | Unique keeps both paddings of one value | fixed |
| [636](bug-636-verify-does-not-check-deduplicated-records.md) | Verify does not check deduplicated records | open |
| [637](bug-637-waiting-client-resubmits-cancelled-job.md) | Waiting client resubmits cancelled job | fixed |
| [638](bug-638-key-list-reopens-standard-input.md) | Key list reopens standard input | fixed |
| [639](bug-639-remote-path-like-a-time-becomes-a-directory.md) | Remote path like a time becomes a directory | fixed |
| [640](bug-640-old-leader-writes-manifest-into-deleted-output.md) | Old leader writes manifest into deleted output | open |
| [641](bug-641-dataset-log-reveals-records-of-restricted-night.md) | Dataset log reveals records of restricted night | fixed |
| [642](bug-642-http-token-reveals-records.md) | HTTP token reveals records | fixed |
| [643](bug-643-cluster-logs-reveal-records.md) | Cluster logs reveal records | fixed |
| [644](bug-644-rebuild-publishes-restricted-night-for-all.md) | Rebuild publishes restricted night for all | fixed |
| [645](bug-645-sync-writes-outside-the-root-for-edited-job-id.md) | Sync writes outside the root for edited job id | fixed |
| [646](bug-646-advised-rebuild-command-is-not-quoted.md) | Advised rebuild command is not quoted | fixed |
| [647](bug-647-error-prints-secret-key-of-s3-url.md) | Error prints secret key of S3 URL | fixed |
| [648](bug-648-bad-record-limit-covers-joined-lines.md) | Bad record limit covers joined lines | fixed |
| [649](bug-649-rejected-bytes-of-neighbour-omit-valid-records.md) | Rejected bytes of neighbour omit valid records | fixed |
| [650](bug-650-long-record-aborts-workers-of-compressed-dataset.md) | Long record aborts workers of compressed dataset | fixed |
| [651](bug-651-compressed-dataset-refuses-record-within-limit.md) | Compressed dataset refuses record within limit | open |
| [652](bug-652-small-workers-fail-job-that-fits-large-worker.md) | Small workers fail job that fits large worker | open |
| [653](bug-653-record-of-16-mib-with-long-key-is-refused.md) | Record of 16 MiB with long key is refused | open |
| [654](bug-654-minio-restart-stops-coordinator.md) | MinIO restart stops coordinator | fixed |
| [655](bug-655-deep-directory-crashes-coordinator.md) | Deep directory crashes coordinator | fixed |
| [656](bug-656-directory-read-error-aborts-local-command.md) | Directory read error aborts local command | fixed |
| [657](bug-657-restart-fails-sort-of-retracted-records.md) | Restart fails sort of retracted records | fixed |
| [658](bug-658-stopped-rebuild-fails-forever-after-another-correction.md) | Stopped rebuild fails forever after another correction | fixed |
| [659](bug-659-repeat-with-skipped-copy-and-expected-count-is-refused.md) | Repeat with skipped copy and expected count is refused | fixed |
| [660](bug-660-late-file-of-other-format-refuses-repeat.md) | Late file of other format refuses repeat | fixed |
| [661](bug-661-overlapping-drains-upload-no-runs.md) | Overlapping drains upload no runs | fixed |
| [662](bug-662-discard-runs-waits-for-running-job.md) | Discard runs waits for running job | fixed |
| [663](bug-663-restart-forgets-discard-runs.md) | Restart forgets discard runs | fixed |
| [664](bug-664-drain-deletes-runs-of-job-without-cuts.md) | Drain deletes runs of job without cuts | fixed |
| [665](bug-665-drain-deletes-runs-of-another-cluster.md) | Drain deletes runs of another cluster | fixed |
| [666](bug-666-drain-refuses-live-worker-after-restart.md) | Drain refuses live worker after restart | fixed |
| [667](bug-667-urgent-jobs-starve-long-map.md) | Urgent jobs starve long map | open |
| [668](bug-668-watch-starves-sync-of-large-partition.md) | Watch starves sync of large partition | fixed |
| [669](bug-669-crashing-worker-blocks-job-with-bad-file.md) | Crashing worker blocks job with bad file | fixed |
| [670](bug-670-restarts-hide-blocked-reason.md) | Restarts hide blocked reason | open |
| [671](bug-671-packet-loss-reruns-intact-maps.md) | Packet loss reruns intact maps | fixed |
| [672](bug-672-slowdown-exceeds-rerun-budget.md) | Slowdown exceeds rerun budget | open |
| [673](bug-673-large-stream-stays-on-slow-worker.md) | Large stream stays on slow worker | open |
| [674](bug-674-restart-stops-spreading-of-runs.md) | Restart stops spreading of runs | fixed |
| [675](bug-675-checksum-file-with-deep-path-hangs-sync.md) | Checksum file with deep path hangs sync | fixed |
| [676](bug-676-unreadable-segment-blocks-all-jobs.md) | Unreadable segment blocks all jobs | open |
| [677](bug-677-submit-waits-for-failed-job.md) | Submit waits for failed job | open |
| [678](bug-678-cut-log-put-stalls-takeover.md) | Cut log PUT stalls takeover | open |
| [679](bug-679-slow-log-write-hides-leader.md) | Slow log write hides leader | fixed |
| [680](bug-680-damaged-source-table-stops-syncs.md) | Damaged source table stops syncs | open |
| [681](bug-681-unknown-commit-blocks-later-partitions.md) | Unknown commit blocks later partitions | open |
| [682](bug-682-refused-name-keeps-late-files-pending.md) | Refused name keeps late files pending | fixed |
| [683](bug-683-overlapping-corrections-stay-refused.md) | Overlapping corrections stay refused | fixed |
| [684](bug-684-night-with-only-a-header-fails-every-sync.md) | Night with only a header fails every sync | fixed |
| [685](bug-685-copy-with-other-line-ends-stays-pending.md) | Copy with other line ends stays pending | fixed |
| [686](bug-686-stream-outlives-every-worker.md) | Stream outlives every worker | open |
| [687](bug-687-clock-jump-expires-jobs.md) | Clock jump expires jobs | open |
| [688](bug-688-failed-job-loses-runs-early.md) | Failed job loses runs early | open |
| [689](bug-689-lower-memory-writes-ranges-again.md) | Lower memory writes ranges again | open |
| [690](bug-690-lost-run-costs-whole-split.md) | Lost run costs whole split | open |
| [691](bug-691-simulator-seeds-exceed-rerun-budget.md) | Simulator seeds exceed rerun budget | open |
| [692](bug-692-prepared-night-without-files-loses-runs.md) | Prepared night without files loses runs | open |
| [693](bug-693-flapping-scratch-costs-reruns.md) | Flapping scratch costs reruns | open |
| [694](bug-694-stored-run-read-blocks-serving-thread.md) | Stored run read blocks serving thread | open |
| [695](bug-695-unreadable-run-storage-fails-job.md) | Unreadable run storage fails job | open |
| [696](bug-696-rebalancing-many-ranges-does-not-end.md) | Rebalancing many ranges does not end | open |
| [697](bug-697-nested-csv-repairs-splits-one-at-a-time.md) | Nested CSV repairs splits one at a time | open |
| [698](bug-698-frequent-key-goes-to-one-reducer.md) | Frequent key goes to one reducer | open |
| [699](bug-699-indivisible-range-uploads-parts-below-s3-minimum.md) | Indivisible range uploads parts below S3 minimum | open |
| [700](bug-700-ranges-exceed-balance-bound.md) | Ranges exceed balance bound | open |
| [701](bug-701-small-gzip-files-exceed-worker-memory.md) | Small gzip files exceed worker memory | open |
| [702](bug-702-merged-text-read-exceeds-memory.md) | Merged text read exceeds memory | open |
| [703](bug-703-stored-text-runs-exceed-worker-memory.md) | Stored text runs exceed worker memory | open |
| [704](bug-704-large-text-records-exceed-small-worker-memory.md) | Large text records exceed small worker memory | open |
| [705](bug-705-text-batch-exceeds-size-limit.md) | Text batch exceeds size limit | fixed |
| [706](bug-706-read-exceeds-its-memory.md) | Read exceeds its memory | open |
| [707](bug-707-keep-last-exceeds-worker-memory.md) | Keep last exceeds worker memory | open |
| [708](bug-708-equal-files-take-quadratic-coordinator-memory.md) | Equal files take quadratic coordinator memory | open |
| [709](bug-709-wide-csv-header-exceeds-worker-memory.md) | Wide CSV header exceeds worker memory | open |
| [710](bug-710-text-needs-more-scratch-than-documented.md) | Text needs more scratch than documented | open |
| [711](bug-711-more-scratch-fails-a-text-sort.md) | More scratch fails a text sort | fixed |
| [712](bug-712-documented-scratch-is-too-small.md) | Documented scratch is too small | open |
| [713](bug-713-vacuum-cannot-free-full-disk.md) | Vacuum cannot free full disk | fixed |
| [714](bug-714-continued-job-keeps-discarded-ranges.md) | Continued job keeps discarded ranges | open |
| [715](bug-715-compressed-json-taken-for-description.md) | Compressed JSON taken for description | fixed |
| [716](bug-716-timestamp-zone-after-space-refused.md) | Timestamp zone after space refused | fixed |
| [717](bug-717-unpaired-surrogate-refused-without-cause.md) | Unpaired surrogate refused without cause | open |
| [718](bug-718-plain-zstd-before-seekable-file-is-called-corrupt.md) | Plain zstd before seekable file is called corrupt | open |
| [719](bug-719-touch-during-read-raises-data-loss.md) | Touch during read raises data loss | open |
| [720](bug-720-gateway-404-fails-standalone-read.md) | Gateway 404 fails standalone read | open |
| [721](bug-721-random-small-file-is-refused-for-a-period.md) | Random small file is refused for a period | fixed |
| [722](bug-722-two-record-kinds-are-refused.md) | Two record kinds are refused | open |
| [723](bug-723-regular-valid-files-are-refused.md) | Regular valid files are refused | open |
| [724](bug-724-complete-sparse-file-is-refused.md) | Complete sparse file is refused | open |
| [725](bug-725-valid-csv-is-bad-after-100-bad-files.md) | Valid CSV is bad after 100 bad files | fixed |
| [726](bug-726-queued-csv-preparation-refuses-its-command.md) | Queued CSV preparation refuses its command | fixed |
| [727](bug-727-max-bad-files-depends-on-split-count.md) | Max bad files depends on split count | fixed |
| [728](bug-728-change-feed-fails-after-rebuild.md) | Change feed fails after rebuild | fixed |
| [729](bug-729-tag-with-private-umask-blocks-the-dataset.md) | Tag with private umask blocks the dataset | fixed |
| [730](bug-730-arrow-read-fails-on-windows-1252-csv.md) | Arrow read fails on Windows 1252 CSV | fixed |
| [731](bug-731-duckdb-fails-on-unnamed-csv-columns.md) | DuckDB fails on unnamed CSV columns | fixed |
| [732](bug-732-table-scan-fails-on-infinite-date-literal.md) | Table scan fails on infinite date literal | fixed |
| [733](bug-733-upgrade-refuses-series-in-subdirectory.md) | Upgrade refuses series in subdirectory | fixed |
| [734](bug-734-dataset-init-adopts-backup-instead-of-night.md) | Dataset init adopts backup instead of night | fixed |
| [735](bug-735-nightly-refuses-running-job-of-1.3.md) | Nightly refuses running job of 1.3 | fixed |
| [736](bug-736-repeated-sync-waits-for-own-transaction.md) | Repeated sync waits for own transaction | fixed |
| [737](bug-737-slow-submission-loses-its-transaction.md) | Slow submission loses its transaction | open |
| [738](bug-738-mount-point-is-taken-for-deleted-dataset.md) | Mount point is taken for deleted dataset | open |
| [739](bug-739-export-refuses-absent-key-field.md) | Export refuses absent key field | fixed |
| [740](bug-740-some-outputs-cannot-be-compacted.md) | Some outputs cannot be compacted | open |
| [741](bug-741-exports-of-moved-dataset-are-refused-together.md) | Exports of moved dataset are refused together | open |
| [742](bug-742-long-s3-prefix-fails-at-the-commit.md) | Long S3 prefix fails at the commit | open |
| [743](bug-743-verify-of-export-fails-for-source-kept-by-alias.md) | Verify of export fails for source kept by alias | fixed |
| [744](bug-744-verify-fails-for-swapped-files-of-release-1-0.md) | Verify fails for swapped files of release 1.0 | fixed |
| [745](bug-745-first-status-after-idle-period-is-stale.md) | First status after idle period is stale | fixed |
| [746](bug-746-dataset-without-job-raises-no-alert.md) | Dataset without job raises no alert | open |
| [747](bug-747-deleted-dataset-keeps-its-alert.md) | Deleted dataset keeps its alert | open |
| [748](bug-748-container-image-trusts-no-certificate-authority.md) | Container image trusts no certificate authority | fixed |
| [749](bug-749-container-image-cannot-run-sort.md) | Container image cannot run sort | fixed |
| [750](bug-750-zstd-output-has-single-symbol-fse-table.md) | Zstd output has single symbol FSE table | fixed |
| [751](bug-751-live-backup-lacks-source-table.md) | Live backup lacks source table | open |
| [752](bug-752-lost-entries-cannot-be-given-up-at-checkpoint.md) | Lost entries cannot be given up at checkpoint | fixed |
| [753](bug-753-late-output-unbalances-shards.md) | Late output unbalances shards | fixed |
| [754](bug-754-output-files-lack-group-of-prepared-directory.md) | Output files lack group of prepared directory | open |
| [755](bug-755-full-disk-reports-published-sort-as-failed.md) | Full disk reports published sort as failed | open |
| [756](bug-756-submit-exits-1-for-prepared-job-after-restore.md) | Submit exits 1 for prepared job after restore | fixed |
| [757](bug-757-page-omits-rejected-record-counts.md) | Page omits rejected record counts | open |
| [758](bug-758-narrow-page-cuts-off-refusal.md) | Narrow page cuts off refusal | open |
| [759](bug-759-second-dataset-links-to-first.md) | Second dataset links to first | open |
| [760](bug-760-slow-listing-reports-outage.md) | Slow listing reports outage | fixed |
| [761](bug-761-reducer-of-retracted-records-looks-stalled.md) | Reducer of retracted records looks stalled | fixed |
| [762](bug-762-advice-omits-max-bad-records.md) | Advice omits max bad records | fixed |
| [763](bug-763-size-error-omits-line-end.md) | Size error omits line end | open |
| [764](bug-764-export-advises-unknown-columns-option.md) | Export advises unknown columns option | open |
| [765](bug-765-compressed-output-inside-glob-is-accepted.md) | Compressed output inside glob is accepted | fixed |
| [766](bug-766-find-outputs-returns-absent-root.md) | Find outputs returns absent root | fixed |
| [767](bug-767-linked-file-cannot-be-withdrawn-by-its-url.md) | Linked file cannot be withdrawn by its URL | fixed |
| [768](bug-768-aws-settings-are-not-applied.md) | AWS settings are not applied | open |
| [769](bug-769-removed-copy-is-not-listed.md) | Removed copy is not listed | fixed |
| [770](bug-770-continued-csv-job-keeps-other-header.md) | Continued CSV job keeps other header | fixed |
| [771](bug-771-leftover-files-are-never-deleted.md) | Leftover files are never deleted | open |
| [772](bug-772-sync-samples-previous-night.md) | Sync samples previous night | fixed |
| [773](bug-773-export-requests-every-range.md) | Export requests every range | fixed |
| [774](bug-774-long-record-makes-export-shuffle.md) | Long record makes export shuffle | fixed |
| [775](bug-775-long-record-multiplies-rebalancing-rounds.md) | Long record multiplies rebalancing rounds | fixed |
| [776](bug-776-small-worker-merge-rereads-input.md) | Small worker merge rereads input | fixed |
| [777](bug-777-merge-reads-serially.md) | Merge reads serially | fixed |
| [778](bug-778-mass-worker-loss-repeats-maps.md) | Mass worker loss repeats maps | open |
| [779](bug-779-text-runs-store-key-twice.md) | Text runs store key twice | fixed |
| [780](bug-780-sync-makes-many-serial-round-trips.md) | Sync makes many serial round trips | fixed |
| [781](bug-781-checkpoints-take-quadratic-space.md) | Checkpoints take quadratic space | fixed |
| [782](bug-782-withdraw-takes-quadratic-time.md) | Withdraw takes quadratic time | fixed |
| [783](bug-783-scheduler-event-blocks-coordinator.md) | Scheduler event blocks coordinator | open |
| [784](bug-784-downgrade-to-1.0-deletes-checksum-files.md) | Downgrade to 1.0 deletes checksum files | fixed |
| [785](bug-785-copy-of-unrecorded-old-source-is-sorted-again.md) | Copy of unrecorded old source is sorted again | open |
| [786](bug-786-restored-log-loses-changes-silently.md) | Restored log loses changes silently | open |
| [787](bug-787-correction-in-undated-input-is-added-to-original.md) | Correction in undated input is added to original | fixed |
| [788](bug-788-file-cut-between-records-is-accepted.md) | File cut between records is accepted | open |
| [789](bug-789-csv-cut-in-last-field-is-accepted.md) | CSV cut in last field is accepted | open |
| [790](bug-790-stream-cut-between-frames-is-accepted.md) | Stream cut between frames is accepted | open |
| [791](bug-791-last-record-of-stalled-upload-has-zeros.md) | Last record of stalled upload has zeros | open |
| [792](bug-792-small-original-inside-large-file-is-sorted-twice.md) | Small original inside large file is sorted twice | open |
| [793](bug-793-files-that-share-half-are-both-sorted.md) | Files that share half are both sorted | open |
| [794](bug-794-wrong-record-size-is-accepted.md) | Wrong record size is accepted | open |
| [795](bug-795-object-hides-files-below-its-name.md) | Object hides files below its name | open |
| [796](bug-796-stalled-overwrite-mixes-two-versions.md) | Stalled overwrite mixes two versions | open |
| [797](bug-797-missed-night-is-sorted-into-padded-month.md) | Missed night is sorted into padded month | fixed |
| [798](bug-798-second-series-disables-expected-count.md) | Second series disables expected count | fixed |
| [799](bug-799-acknowledged-copy-blocks-small-correction.md) | Acknowledged copy blocks small correction | fixed |
| [800](bug-800-declared-move-leaves-pending-entry-at-old-url.md) | Declared move leaves pending entry at old URL | fixed |
| [801](bug-801-restore-without-surviving-worker.md) | A restore that no worker survives publishes a cancelled job | open |
| [802](bug-802-downgrade-deletes-source-columns.md) | After a downgrade, a repeated command deletes source columns on S3 | fixed |
| [803](bug-803-nightly-unit-keeps-quotes-of-options.md) | Nightly unit keeps quotes of options | fixed |
| [804](bug-804-hung-mount-of-old-night-blocks-nightly.md) | Hung mount of old night blocks nightly | open |
| [805](bug-805-hung-run-storage-blocks-submission.md) | Hung run storage blocks submission | open |
| [806](bug-806-drain-waits-for-hung-task-of-cancelled-job.md) | Drain waits for hung task of cancelled job | fixed |
| [807](bug-807-restored-option-fails-later-jobs.md) | Restored option fails later jobs | open |
| [808](bug-808-standby-that-cannot-take-over-is-healthy.md) | Standby that cannot take over is healthy | fixed |
| [809](bug-809-job-in-copy-ends-metrics-of-original.md) | Job in copy ends metrics of original | open |
| [810](bug-810-upgrade-after-downgrade-never-leads.md) | Upgrade after downgrade never leads | open |
| [811](bug-811-adoption-revives-withdrawn-content.md) | Adoption revives withdrawn content | fixed |
| [812](bug-812-withdrawing-one-of-three-adopted-copies-hides-the-rest.md) | Withdrawing one of three adopted copies hides the rest | fixed |
| [813](bug-813-backup-of-new-files-is-unreadable-after-rebuild.md) | Backup of new files is unreadable after rebuild | open |
| [814](bug-814-verify-accepts-dataset-without-needed-table.md) | Verify accepts dataset without needed table | fixed |
| [815](bug-815-verify-ignores-new-file-of-input.md) | Verify ignores new file of input | fixed |
| [816](bug-816-plain-sync-applies-later-content-of-interrupted-correction.md) | Plain sync applies later content of interrupted correction | fixed |
| [817](bug-817-plain-sync-applies-cancelled-correction.md) | Plain sync applies cancelled correction | fixed |
| [818](bug-818-refused-compact-cancels-running-compaction.md) | Refused compact cancels running compaction | fixed |
| [819](bug-819-cancelled-withdrawal-is-repeated-under-another-path.md) | Cancelled withdrawal is repeated under another path | fixed |
| [820](bug-820-withdrawal-misses-files-of-job-that-it-waits-for.md) | Withdrawal misses files of job that it waits for | fixed |
| [821](bug-821-failed-compaction-discards-its-ranges.md) | Failed compaction discards its ranges | fixed |
| [822](bug-822-plain-sync-lowers-priority-of-urgent-job.md) | Plain sync lowers priority of urgent job | fixed |
| [823](bug-823-cancelled-sync-leaves-its-input-to-the-next.md) | Cancelled sync leaves its input to the next | fixed |
| [830](bug-830-array-key-selects-other-parcels.md) | Array key selects other parcels | open |
| [831](bug-831-key-list-with-double-cr-selects-nothing.md) | Key list with double CR selects nothing | fixed |
| [832](bug-832-json-batch-fails-on-oldest-pyarrow.md) | JSON batch fails on oldest pyarrow | fixed |
| [833](bug-833-emptied-versioned-prefix-is-refused-as-root.md) | Emptied versioned prefix is refused as root | fixed |
| [834](bug-834-marker-object-hides-nights-from-sync.md) | Marker object hides nights from sync | fixed |
| [835](bug-835-deleted-marker-hides-output-from-glob.md) | Deleted marker hides output from glob | fixed |
| [836](bug-836-expired-token-gives-usage-status-after-commit.md) | Expired token gives usage status after commit | fixed |
| [837](bug-837-broken-link-hides-night-from-sync.md) | Broken link hides night from sync | fixed |
| [838](bug-838-merge-reports-repair-without-evidence-as-omitted.md) | Merge reports repair without evidence as omitted | open |
| [839](bug-839-repeated-withdrawal-passes-strict-read.md) | Repeated withdrawal passes strict read | fixed |
| [840](bug-840-acknowledgement-outlasts-correction-of-compressed-file.md) | Acknowledgement outlasts correction of compressed file | open |
| [841](bug-841-probe-deletion-denies-staging-marker.md) | Probe deletion denies staging marker | fixed |
| [853](bug-853-replaced-leader-confirms-lost-records.md) | Replaced leader confirms lost records | fixed |
| [854](bug-854-long-records-make-merge-shuffle.md) | Long records make merge shuffle | open |
| [855](bug-855-small-worker-compaction-rereads-input.md) | Small worker compaction rereads input | open |
| [871](bug-871-ended-stall-moves-runs.md) | A stall that has ended moves a holder's runs | fixed |
| [877](bug-877-step-for-misdelivered-copy-withdraws-file-of-same-night.md) | Step for misdelivered copy withdraws a file of the same night | fixed |
| [883](bug-883-source-of-release-2-0-lacks-unquoted-samples.md) | Source of release 2.0 lacks unquoted samples | open |
| [884](bug-884-series-with-misspelt-key-drops-records.md) | Series with misspelt key drops records | open |
| [885](bug-885-repeated-withdrawal-by-glob-takes-correction.md) | Repeated withdrawal by glob takes correction | fixed |
| [886](bug-886-text-with-control-bytes-keeps-both-paddings.md) | Text with control bytes keeps both paddings | open |
| [887](bug-887-sync-misses-damage-of-its-earlier-output.md) | Sync misses damage of its earlier output | fixed |
| [888](bug-888-standby-without-write-access-is-healthy.md) | Standby without write access is healthy | open |
| [889](bug-889-long-key-multiplies-rebalancing-rounds.md) | Long key multiplies rebalancing rounds | open |
| [890](bug-890-outage-drops-exclusion-of-unreached-partition.md) | Outage drops exclusion of unreached partition | fixed |
| [910](bug-910-feed-fails-after-rebuild-and-correction.md) | The change feed fails after a rebuild and a later correction | fixed |
| [911](bug-911-advised-withdrawal-is-refused.md) | The advised withdrawal is refused beside another correction | open |
| [912](bug-912-inclusion-accepts-misspelt-key.md) | Inclusion accepts misspelt key | fixed |
| [913](bug-913-verify-refuses-touched-skipped-copy.md) | Verify refuses touched skipped copy | fixed |
| [914](bug-914-no-count-sorts-night-with-resent-file.md) | No count sorts night with resent file | fixed |
| [915](bug-915-step-for-missed-night-drops-configured-exclusion.md) | Step for missed night drops configured exclusion | fixed |
| [916](bug-916-step-for-given-up-night-is-refused-for-its-count.md) | Step for given up night is refused for its count | fixed |
| [917](bug-917-restored-compressed-change-cannot-be-applied.md) | Restored compressed change cannot be applied | fixed |
| [918](bug-918-first-nightly-with-wrong-year-adds-missed-nights.md) | First nightly with wrong year adds missed nights | fixed |
| [919](bug-919-acknowledged-mistyped-date-fails-strict-read.md) | Acknowledged mistyped date fails strict read | fixed |
| [930](bug-930-failed-nightly-moves-start-of-dataset.md) | Failed nightly moves start of dataset | fixed |
| [931](bug-931-failed-nightly-with-wrong-year-adds-missed-nights.md) | Failed nightly with wrong year adds missed nights | fixed |
| [932](bug-932-step-for-missed-night-sorts-only-first-input.md) | Step for missed night sorts only first input | fixed |
| [933](bug-933-missed-night-inherits-exclusion-of-another-night.md) | Missed night inherits exclusion of another night | fixed |
| [934](bug-934-step-repeats-earlier-keep-of-duplicates.md) | Step repeats earlier keep of duplicates | fixed |
| [935](bug-935-compression-ends-acknowledgement-of-change.md) | Compression ends acknowledgement of change | fixed |
| [936](bug-936-given-up-night-fails-every-later-command.md) | Given up night fails every later command | fixed |
| [937](bug-937-step-admits-later-overlaps-at-its-url.md) | Step admits later overlaps at its url | fixed |
| [938](bug-938-weekly-series-hides-missed-nights-of-daily-one.md) | Weekly series hides missed nights of daily one | fixed |
| [939](bug-939-empty-night-of-undated-input-cannot-be-closed.md) | Empty night of undated input cannot be closed | fixed |
| [940](bug-940-failed-future-night-takes-expected-count.md) | Failed future night takes expected count | fixed |
| [945](bug-945-empty-later-field-of-lines-fails-job.md) | Empty later field of lines fails job | fixed |
| [946](bug-946-empty-flag-file-fails-verify.md) | Empty flag file fails verify | fixed |
| [947](bug-947-unique-refuses-binary-ids.md) | Unique refuses binary ids | fixed |
| [948](bug-948-outer-checksum-file-of-sibling-is-applied.md) | Outer checksum file of sibling is applied | fixed |
| [949](bug-949-unreadable-outer-checksum-file-refuses-input.md) | Unreadable outer checksum file refuses input | fixed |
| [950](bug-950-verify-refuses-earlier-rejected-records.md) | Verify refuses earlier rejected records | fixed |
| [951](bug-951-advised-max-bad-records-has-no-effect.md) | Advised max bad records has no effect | fixed |
| [952](bug-952-own-files-hide-absent-configured-mount.md) | Own files hide absent configured mount | fixed |
| [953](bug-953-verify-ignores-replaced-skipped-copy.md) | Verify ignores replaced skipped copy | fixed |
| [954](bug-954-repaired-first-file-stays-omitted.md) | Repaired first file stays omitted | fixed |
| [955](bug-955-checksum-file-named-for-input-is-ignored.md) | Checksum file named for input is ignored | fixed |
| [956](bug-956-advised-terminator-does-not-sort-late-file.md) | Advised terminator does not sort late file | fixed |
| [957](bug-957-few-control-bytes-disable-padding-check.md) | Few control bytes disable padding check | fixed |
| [960](bug-960-grown-csv-copy-with-other-quoting-is-sorted-twice.md) | Grown CSV copy with other quoting is sorted twice | fixed |
| [961](bug-961-distant-copy-with-other-ends-is-sorted-twice.md) | Distant copy with other ends is sorted twice | fixed |
| [962](bug-962-correction-that-moves-between-first-inputs-is-added.md) | Correction that moves between first inputs is added | fixed |
| [963](bug-963-correction-in-undated-input-is-added-without-option.md) | Correction in undated input is added without option | open |
| [964](bug-964-misspelt-later-key-field-of-small-files-is-accepted.md) | Misspelt later key field of small files is accepted | fixed |
| [965](bug-965-merge-takes-next-delivery-for-a-repair.md) | Merge takes next delivery for a repair | fixed |
| [966](bug-966-step-for-missed-night-inherits-exclusion-of-only-other-night.md) | Step for missed night inherits exclusion of only other night | fixed |
| [967](bug-967-cache-outside-the-mount-table-hides-new-file.md) | Cache outside the mount table hides new file | open |
| [968](bug-968-store-that-ignores-conditions-loses-confirmed-entry.md) | Store that ignores conditions loses confirmed entry | open |
| [969](bug-969-downgrade-deletes-source-columns-of-release-2.0.md) | Downgrade deletes source columns of release 2.0 | open |
| [970](bug-970-current-series-hides-overdue-one.md) | Current series hides overdue one | fixed |
| [971](bug-971-archived-alias-is-not-reported-after-change-of-scope.md) | Archived alias is not reported after change of scope | fixed |
| [972](bug-972-verify-misses-checksum-file-beside-link.md) | Verify misses checksum file beside link | fixed |
| [973](bug-973-job-denied-the-log-misses-adoption-marker.md) | Job denied the log misses adoption marker | fixed |
| [974](bug-974-since-of-one-pinned-url-applies-to-all.md) | Since of one pinned url applies to all | fixed |
| [975](bug-975-padding-check-misses-pair-after-control-bytes.md) | Padding check misses pair after control bytes | fixed |
| [980](bug-980-closing-gaps-sorts-nights-before-start.md) | Closing gaps sorts nights before start | fixed |
| [981](bug-981-allow-empty-publishes-short-night.md) | Allow-empty publishes short night | fixed |
| [982](bug-982-step-for-misdelivered-copy-withdraws-original.md) | Step for misdelivered copy withdraws original | fixed |
| [983](bug-983-move-leaves-missed-dates-at-old-url.md) | Move leaves missed dates at old url | fixed |
| [985](bug-985-night-committed-without-its-command-hides-gap.md) | Night committed without its command hides a gap | fixed |
| [986](bug-986-open-transaction-drops-declarations.md) | Open transaction drops declarations | fixed |
| [987](bug-987-paused-withdrawal-restores-ended-exclusion.md) | Paused withdrawal restores an ended exclusion | fixed |
| [988](bug-988-paused-night-takes-files-of-next-night.md) | Paused night takes the files of the next night | fixed |
| [989](bug-989-renamed-correction-during-outage-is-added.md) | Renamed correction during an outage is added | fixed |
| [990](bug-990-step-withdraws-its-own-correction.md) | Step withdraws its own correction | fixed |
| [991](bug-991-step-omits-input-that-newest-night-lacks.md) | Step omits an input that the newest night lacks | fixed |
| [992](bug-992-given-up-gzip-night-fails-every-later-command.md) | Given-up gzip night fails every later command | fixed |
| [993](bug-993-closing-gaps-of-a-directory-sorts-earlier-nights.md) | Closing the gaps of a directory sorts earlier nights | fixed |
| [994](bug-994-repeated-step-withdraws-its-correction.md) | Repeated step withdraws its correction | fixed |
| [995](bug-995-outdated-plan-takes-files-of-next-night.md) | Outdated plan takes the files of the next night | fixed |
| [1001](bug-1001-replaced-epoch-before-another-corrupts-state.md) | Replaced epoch before another corrupts state | open |
| [1010](bug-1010-replace-step-doubles-second-overlapped-source.md) | Replace step doubles second overlapped source | fixed |
| [1011](bug-1011-step-for-changed-file-ignores-overlap.md) | Step for changed file ignores overlap | fixed |
| [1012](bug-1012-step-ignores-correction-in-other-partition.md) | Step ignores correction in other partition | fixed |
| [1020](bug-1020-merge-of-long-keys-exceeds-worker-memory.md) | Merge of long keys exceeds worker memory | fixed |
| [1021](bug-1021-compaction-of-short-records-fails-on-s3.md) | Compaction of short records fails on S3 | fixed |
| [1030](bug-1030-refused-step-lets-next-sync-double-records.md) | Refused step lets next sync double records | fixed |
| [1031](bug-1031-step-admits-resent-file-of-night-without-output.md) | Step admits resent file of night without output | fixed |
