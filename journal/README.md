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

## Storage

- [s3-client](s3-client.md): the HTTP client and its CPU cost.
- [s3-request-size](s3-request-size.md): request sizes on distributed MinIO.
- [hedged-reads](hedged-reads.md): one rule for a store's latency tail.
- [lost-store-server](lost-store-server.md): why reruns waited a minute after a silent loss.
- [storage-errors](storage-errors.md): which errors to wait for.
- [root-markers](root-markers.md): root markers.
- [store-trust](store-trust.md): conditional writes without quorum, and other unreliable replies.

## Output and readers

- [block-checksums](block-checksums.md): checking every byte that a reader returns.
- [compressed-output](compressed-output.md): seekable zstd range files.
- [record-frames](record-frames.md): zstd frames from record-aware matches.
- [key-lookup](key-lookup.md): finding a key or a shard without an index.
- [python-client](python-client.md): the Python package is a client of `rangesort read`.
- [command-times](command-times.md): every command beside release 1.2; the pipe to Python, and 100,000 small files.
- [measurements-2.0](measurements-2.0.md): other payloads, skewed keys, Spark and DuckDB.
- [merged-reads](merged-reads.md): several outputs as one, and typed rows.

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

## Bugs

Model testers found these in release 1.2. Those from 122 were found later, and are not in order of severity. The state `requirement` means that no safe default exists: the file shows the two situations that look alike, and the manual states what decides them.

| Bug | Effect | State |
|---|---|---|
| [1](bug-001-timer-skips-dst-day.md) | The timer skips the day on which daylight saving time starts | fixed |
| [2](bug-002-night-without-output.md) | A night with files but no output is never reported | fixed |
| [3](bug-003-empty-night-skips-late-check.md) | An empty or failed night does not check the preceding nights | fixed |
| [4](bug-004-shards-of-changing-outputs.md) | Shards of a night's glob lose or repeat records when a late output appears | fixed |
| [5](bug-005-resumed-sort-ignores-changes.md) | A resumed `sort` publishes a file that was deleted or replaced | fixed |
| [6](bug-006-stale-manifest-counts-as-success.md) | An old leader's manifest, of other input, counts as the job's success | fixed |
| [7](bug-007-output-beneath-mount-point.md) | After an unmount, the output is published beneath the mount point | requirement |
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
| [23](bug-023-preallocated-upload.md) | A stalled, preallocated upload is published with its zeros | requirement |
| [24](bug-024-glob-matches-bytes.md) | `?` and `[...]` match bytes | fixed |
| [25](bug-025-exclude-is-ignored.md) | `--exclude` is ignored through a link, and for named files in an excluded directory | fixed |
| [26](bug-026-final-slash-of-glob.md) | A glob's final slash is ignored | fixed |
| [27](bug-027-json-exclusion-accepts-incomplete-output.md) | `--exclude '*.json'` turns off the refusal of an incomplete output | fixed |
| [28](bug-028-removed-source-is-not-listed.md) | A pattern that matches above the input hides `removed_sources` | fixed |
| [29](bug-029-window-silently-off.md) | The window is off on a date without midnight, and with month directories | fixed |
| [30](bug-030-archived-second-input.md) | With two inputs, archiving one hides the late files of the other | fixed |
| [31](bug-031-late-output-not-verified.md) | A night is called complete although its late output is damaged | requirement |
| [32](bug-032-correction-with-equal-time.md) | A correction that keeps size and modification time counts as sorted | fixed |
| [33](bug-033-late-output-stat-error.md) | A late output whose `stat` fails is ignored | fixed |
| [34](bug-034-reused-inode.md) | A new file that reuses a sorted file's inode is not reported as late | fixed |
| [35](bug-035-moved-input-of-1-0.md) | Moving the input of nights that 1.0 sorted sorts them a second time | fixed |
| [36](bug-036-continued-job-leaves-files-out.md) | A continued job leaves out a new or repaired file although it keeps no range | fixed |
| [37](bug-037-command-attaches-to-weaker-job.md) | A command without `--max-bad-files` attaches to a job that has it | fixed |
| [38](bug-038-repeat-erases-late-bad-file.md) | A repeat erases a late bad file from the status | fixed |
| [39](bug-039-stale-manifest-revives-deleted-output.md) | On S3, an old leader writes its manifest into a deleted output | fixed |
| [40](bug-040-downgrade-deletes-checksums.md) | The documented downgrade to 1.0 deletes a file of a published S3 output | requirement |
| [41](bug-041-moved-output-reports-old-url.md) | The command for a moved output reports the old URL | fixed |
| [42](bug-042-deleted-log-files.md) | Log files that are deleted under a leader lose the jobs that it accepts afterwards | fixed |
| [43](bug-043-small-worker-cannot-decode.md) | A small worker makes a re-sent file "changed", and fails `verify` | fixed |
| [44](bug-044-merged-read-hides-late-file.md) | A merged read hides the warning about a late file that no other output holds | fixed |
| [45](bug-045-first-output-hides-late-outputs.md) | Reading a night's first output alone does not warn that late outputs exist | fixed |
| [46](bug-046-python-thread-after-main.md) | Python threads read no record of a zstd output once the main thread has returned | fixed |
| [47](bug-047-read-drops-brackets.md) | `read '[12]'` loses its brackets, and reads another output | fixed |
| [48](bug-048-merge-and-read-order-ties.md) | One glob orders equal keys differently in a merge and in a read | fixed |
| [49](bug-049-caching-mount-hides-input.md) | A caching mount hides a new file | requirement |
| [50](bug-050-mixed-versions.md) | A writer that uses `mmap`, `O_DIRECT` or the mount's server gives an output of two mixed versions | requirement |
| [51](bug-051-object-hides-prefix.md) | On MinIO, an object hides a prefix | requirement |
| [52](bug-052-misaligned-lines-with-nul.md) | Misaligned lines with a NUL byte are sorted | requirement |
| [53](bug-053-grown-copies.md) | A grown copy with a short or constant head, and a copy of a range file, are sorted twice | partly fixed |
| [54](bug-054-partial-outage-omits-files.md) | `--max-bad-files` omits intact files during a partial outage | fixed |
| [55](bug-055-damaged-staged-range.md) | A range that is damaged in storage before the commit is published | fixed |
| [56](bug-056-unreadable-input-list.md) | A job succeeds with an input list that its readers refuse | fixed |
| [57](bug-057-store-ignores-condition.md) | A store that ignores `If-None-Match` lets a delayed PUT replace a segment or a manifest | requirement |
| [58](bug-058-missing-trailing-frames.md) | A compressed file that lacks whole trailing members or frames is accepted | requirement |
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
| [79](bug-079-unreadable-log-segment.md) | A partly stored log segment blocks all jobs, and submit hides a failure | partly fixed |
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
| [93](bug-093-documented-scratch-too-small.md) | Scratch of the documented size is not enough | partly fixed |
| [94](bug-094-runs-expire-after-72-hours.md) | Workers delete runs after 72 hours, whatever --retain-failed says | requirement |
| [95](bug-095-drain-drops-runs.md) | Drain deletes the runs of a job that is not running | fixed |
| [96](bug-096-forgotten-runs.md) | After a loss of state, a job can neither use nor delete its own runs | fixed |
| [97](bug-097-discarded-ranges-fill-output.md) | A continued job keeps the ranges that it discards | partly fixed |
| [98](bug-098-bad-stream-exhausts-scratch.md) | The runs of a bad stream exhaust scratch | fixed |
| [99](bug-099-lower-memory-restarts-sort.md) | Sort with a lower --memory starts from zero | partly fixed |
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
| [118](bug-118-needless-slow-verdicts.md) | Wrong or forgotten slow verdicts redo surviving runs | partly fixed |
| [119](bug-119-restarted-reruns-and-missing-backups.md) | A brief reconnection restarts running reruns, and a slow stream gets no backup | partly fixed |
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
| [134](bug-134-restored-state-revives-cancelled-job.md) | A restored state publishes a job that was cancelled after the backup | requirement |
| [135](bug-135-alerts-for-jobs-without-work.md) | Alerts stay on for jobs that have no work left | fixed |
| [136](bug-136-restart-abandons-scratch-subdirectory.md) | A restarted worker abandons its runs on a shared --scratch | fixed |
| [137](bug-137-late-check-raises-no-alert.md) | No metric shows a file that only a later night's check finds | fixed |
| [138](bug-138-start-host-ignores-exit.md) | Start_host.sh exits 0 although a service exits at once | fixed |
| [139](bug-139-cluster-ready-without-own-workers.md) | Cluster --coordinator counts other hosts' workers as its own | fixed |
| [140](bug-140-http-without-secret-file.md) | --http listens beyond loopback without an explicit secret file | fixed |
| [141](bug-141-reused-url-hides-omitted-file.md) | A merged read hides an omitted file if a later night reuses its URL | requirement |
| [142](bug-142-verify-ignores-late-bad-file.md) | `verify --input` passes although a late truncated or unfinished file is in no output | fixed |
| [143](bug-143-shards-of-resorted-night.md) | Shards of one URL mix two outputs if the night is sorted again | requirement |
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
| [172](bug-172-incomplete-put-delays-takeover.md) | On MinIO, a leader that pauses inside a log PUT delays the takeover | partly fixed |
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
| [232](bug-232-renamed-and-replaced.md) | A file that is renamed and replaced between two syncs counts as new | requirement |
| [260](bug-260-move-is-not-recognized.md) | A corrected file of a moved input is sorted beside its old content | fixed |
| [261](bug-261-stale-file-keeps-corrected-content.md) | A stale file in the former input keeps corrected content | fixed |
| [262](bug-262-second-input-counts-as-a-move.md) | A second input directory replaces the files of the first | fixed |
| [263](bug-263-withdrawal-of-a-former-url.md) | The withdrawal of a moved and corrected file's former URL removes nothing | fixed |
| [264](bug-264-correction-with-another-compression.md) | A correction with another compression suffix is sorted beside the old content | fixed |
| [300](bug-300-repeat-refused-for-a-vanished-file.md) | A repeated command is refused if a file vanishes during its comparison | fixed |
| [301](bug-301-stream-reruns-exceed-the-budget.md) | Optional maps of compressed input exceed their budget | open |
| [302](bug-302-two-record-kinds-are-refused.md) | Valid records of two kinds are refused for a false period | open |
| [303](bug-303-sample-exceeds-a-small-slot.md) | A sample of zstd input aborts a small worker | fixed |
| [304](bug-304-repeat-ignores-a-withdrawal.md) | A finished job is reported as current after a withdrawal from its input | fixed |
| [305](bug-305-export-and-file-under-one-url.md) | One URL with an export of a moved dataset and its source is sorted twice | fixed |
| [306](bug-306-merge-forgets-dropped-records.md) | A source of a merge of deduplicated outputs is skipped | fixed |
| [307](bug-307-source-of-an-input-output-arrives-late.md) | A dataset sorts a file that an output in its input already held | fixed |
| [308](bug-308-stored-runs-exceed-worker-memory.md) | A holder of stored text runs exceeds its memory | open |
| [309](bug-309-no-spreading-after-a-takeover.md) | Runs are not spread after a takeover | open |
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
