# Audit of the guarantees

The fault tests place one fault at a known step, and the simulator models the workers and the
clients. Neither shows what real clients are told while faults overlap. This audit, done apart from
the code's authors, lists the promises, records client histories, and checks each against each.

## Promises and their checks

The `check_` functions are in `tests/chaos/checker.py`. `test_checker.py` makes each one fail.

| Promise | Check |
|---|---|
| Output is exactly the input, in stable key order, for every client that was told success | `check_output_is_sorted_input` (SHA-256 against Python's `sorted`) |
| Readers never see partial output | `check_no_partial_output` |
| Success is reported only after the commit | `check_success_is_published` |
| Files are durable before they are published or confirmed | `tests/faults/test_durability_order.py` |
| Published files are never changed or deleted | `check_output_is_immutable` |
| One job publishes to an output; a repeated submission attaches | `check_one_job_per_output`, `check_faults_only_delay` |
| What a client was told is in the log first | `check_accepted_job_is_known`, `check_outcome_is_final` |
| A cancelled or failed job publishes nothing | `check_unsuccessful_job_publishes_nothing` |
| Crashes, pauses and cuts only delay a job | `check_faults_only_delay`, `check_no_crash` |
| A job finishes once a worker, a coordinator and storage are healthy | `check_no_hang` |
| A job never restarts from zero; accepted ranges are kept | `check_job_never_restarts`, `check_accepted_range_is_kept` |
| A failure has exit status 1, a path and a cause | `check_exit_status`, `check_failure_names_its_cause` |
| No range exceeds 1.1 times the mean | `check_ranges_are_balanced` |
| Peak RSS is within the budget plus 32 MiB | `check_memory_budget` |
| After a job, only listed files remain | `check_no_leftover` |
| One attempt per range is accepted; a replaced leader cannot append | Not visible to clients: the simulator |
| Only lost maps rerun, with the same checksum | Not visible to clients: `test_worker_loss.py`, `test_input_faults.py` |

The checker makes two exemptions. A state restored from a backup may forget what clients were told
since the backup; such runs are not checked for leftovers or recomputed ranges. A reply that comes
with the warning "may be stale" may be older than an earlier one.

## Design

- A job of 15 MB takes a fraction of a second, so tasks are slowed by 10 to 200 ms and three clients
  keep the queue full. A fault counts as mid-job only if one job was reported running both before
  and after it, which undercounts.
- Random times almost never hit the commit, so half of the process starts also carry a rule that
  kills or pauses the process at one step, such as those of logging and publishing.
- Each run draws 4 to 9 of the 19 fault kinds, so that a kind repeats and overlaps within a run.
- The load uses only the standard library, with its own S3 signing, to run on hosts without packages.

## Findings

| Finding | Found by | Resolution |
|---|---|---|
| A leader cut off from storage kept its workers and clients, so the job hung beside a healthy successor | Reading the code | Workers and clients look for a successor: `test_replaced_leader.py` |
| That leader called its successor's jobs unknown, with exit status 2 | Reading the code | A session's first request waits for a log write |
| The successor stopped waiting for workers before any had moved, and reran 2 intact maps | The test of the first fix | It waits until the first one arrives |
| One flipped bit in a reply ended `submit` with status 1 while its job ran on | 4 of the first 48 chaos runs | The client reconnects |
| A repeated `submit` reported success for an output that had lost a file | Trying it | Refused, naming the file |
| The manual gave `input_changed` for a deleted input; the code is `input_unreadable` | The histories | Manual corrected |

Rejected for the first finding: closing all sessions while the log is blocked. A slow store would
then restart `generate` and `verify`, and reconnect every worker, with no successor to find.
Rejected for the second: a time lease, since a coordinator without `--standby` takes over at once.

A wrong guess: 96 MiB with two threads is enough on S3. It allows no multipart upload, so 40 of 50
runs had jobs fail with `plan_impossible`, as the limit requires. The runner now uses 192 MiB.

Not fixed, because another program has to damage durable storage:

- A staged range that is overwritten with as many bytes before the commit is published. The commit
  checks sizes; rereading the files would add a pass. The manifest has the right checksum.
- If the files of the state log are deleted under a live leader, its jobs finish, but until its next
  snapshot a restarted coordinator stops with `corrupt state log`, and a standby may.

## Planted bugs

| Patch | Detected by |
|---|---|
| `accept_stale_attempt` | Simulator, seed 76 |
| `skip_fencing` | Simulator, seed 4 |
| `treat_missing_run_as_empty` | `test_only_the_damaged_run_is_regenerated`, as a repeated reduce. A failed job was expected, but the window's record count rejects the empty slice and the retry succeeds. |
| `publish_before_fsync` | `test_durability_order.py` |
| `drop_record` | `check_output_is_sorted_input` |

## Results

Half of the runs use MinIO. Each has 12 s of faults.

| Seeds | Faults | Mid-job | Jobs | Commands | Violations and hangs |
|---|---|---|---|---|---|
| 1 to 300, before the fix of the repeated `submit` | 5,840 | 3,851 | 1,832 | 15,180 | 0 |
| 301 to 600, after all fixes above | 5,615 | 3,564 | 1,524 | 12,517 | 0 |

## Second audit

A second audit started from a new list of what the README and the manual promise, and tried first
the promises without a test. Random faults found none of its defects: each needs a permanent error
at one step, damaged durable storage, or a particular command.

| Finding | Resolution | Test |
|---|---|---|
| An output with a flipped bit, used as input, was sorted and published with a new, valid checksum | `input_corrupt`, before any reduce | `test_corrupt_output_used_as_input_fails_the_job` |
| `**` in a glob acted as `*`: 1 of 3 files was sorted, with no notice | Refused | `test_recursive_glob_is_refused` |
| A job was reported as failed although its manifest was published, or could still be | `commit_unknown`, exit status 3 | `test_applied_commit_with_an_unreadable_manifest_is_unknown`, `test_delayed_commit_whose_retry_is_refused_keeps_its_files` |
| A job whose publication was rejected could not be cancelled and never expired, so it kept its scratch | The commit record is withdrawn | `test_job_whose_publication_was_rejected_can_be_discarded` |
| A standby recreated a deleted state directory, and the old leader appended to it: two leaders, then a corrupt log that stopped both | The leader looks for its epoch segment first | `test_leader_does_not_append_to_a_log_that_replaced_its_deleted_one` |
| A coordinator restart forgot a confirmed `drain` | Logged before the reply | `test_drain_survives_a_crash_and_ends_with_the_worker_process` |
| `--deadline` was ignored when a submission attached to a running job | It applies if the job has none | `test_repeated_submission_sets_a_deadline_but_does_not_postpone_it` |
| `verify` failed a correct output that had another in a subdirectory | A notice | `test_output_in_a_subdirectory_does_not_fail_the_enclosing_one` |
| The Python reader ignored `AWS_ENDPOINT_URL_S3` | Read first | `test_program_and_python_reader_prefer_the_s3_endpoint_variable` |
| Refusals of input, and `plan_impossible`, had no `error.path` | Set | `test_recursive_glob_is_refused`, `test_range_count_below_the_upload_limit_fails_with_the_output_path` |

For the first finding, a checksum per input file in each map result would name the damaged file,
but runs that a restarted coordinator adopts carry only their total. Ending a split at every file
would double the run count. Splits now end only where an earlier output starts or ends: at most two
more runs for each, and no more reading or hashing.

For the third, blocking the job until the manifest is readable was rejected: jobs run one at a time,
so a permanent error would block all later ones. For the fourth, cancelling any failed job is unsafe
on S3, where a paused leader or a delayed PUT could publish a manifest of deleted files. The record
is withdrawn only by the leader that wrote it, after its only attempt was rejected.

A wrong guess: that a streamed upload, merged again after a connection breaks within its body, would
lose or repeat records. It does not (`test_upload_is_interrupted_within_each_body`), nor did 24
random chains of jobs with 15% of PUTs interrupted and 14% of requests throttled or unanswered.

### Chaos runs

| Commit | Seeds | Faults | Mid-job | Jobs | Commands | Violations and hangs |
|---|---|---|---|---|---|---|
| a8d6d8e | 2001 to 2300 | 6,414 | 4,976 | 2,272 | 27,047 | 1 |
| 3e7cf32 | The same | 6,145 | 4,655 | 1,941 | 21,710 | 0 |

The violation, in seed 2119: the state was restored from before a job's commit, and `cancel` exited
with status 0 although it found the output published and reported `succeeded`. The output was intact.
It now exits with status 1. A seed does not fix the timing, so the evidence for this fix is
`test_cancellation_fails_if_restored_state_missed_the_commit`, which fails on a8d6d8e.

### Evidence on 3e7cf32

One machine, with a directory and MinIO. The chaos runs, the planted bugs, the 3 large tests and 413
other tests (all fault and format tests, and those of submission, reading and the nightly script)
ran at the same time.

| Promise | Evidence | Result |
|---|---|---|
| Output is exactly the input, in stable key order | `check_output_is_sorted_input`; the fault tests compare every byte | Holds |
| Success follows one durable, atomic commit; no partial output | `check_success_is_published`, `check_no_partial_output`, `test_durability_order.py` | Holds; no real power loss here |
| Crashes, pauses and cuts only delay; finished work is kept; stale writes are rejected | `check_faults_only_delay`, `check_no_hang`, `check_accepted_range_is_kept`: 1,583 lost workers, 127 stale commits | Holds |
| A restarted coordinator resumes | `check_job_never_restarts`, `check_accepted_job_is_known`, `test_coordinator_loss.py` | Holds while the state survives |
| An unrecoverable fault names its cause and publishes nothing | `check_failure_names_its_cause`, `check_unsuccessful_job_publishes_nothing`; input, output and scratch fault tests | Holds |
| Nothing is overwritten; submissions are idempotent | `check_output_is_immutable`, `check_one_job_per_output`, `test_sort_submission.py` | Holds |
| Exit statuses and outcomes are true and final | `check_exit_status`, `check_outcome_is_final` | Holds |
| Ranges are within 1.1 times the mean | `check_ranges_are_balanced` | Holds |
| Peak RSS is within the budget plus 32 MiB | `check_memory_budget`, `test_resource_limits.py` | Holds |
| Only listed files remain after a job | `check_no_leftover`, `test_no_scratch_file_outlives_its_job` | Holds unless the state is lost |
| S3 errors are retried or named | `test_s3_faults.py` | Holds on MinIO |
| Readers detect damage; shards hold each parcel once | `test_read.py`, `test_billing.py`, `test_verify.py` | Holds |
| The nightly script reports late files and input warnings | Its two tests in `test_packaging.py` | Holds |
| Stored formats stay readable | `tests/formats` | Holds |
| A file above 4 GiB, 1,000 runs, 10,000 ranges | `-m large` | 3 of 3 pass |
| The checks can fail | `tests/planted_bugs/run.sh` | 5 of 5 detected |

### On VMs, at 078f5e7

Four VMs lost power together, twice. Unsynced writes were dropped.

- **Directory storage, one cluster per VM.** The first loss came with 6 of 24 ranges accepted. All
  four jobs resumed, kept those 6 ranges and verified. On three VMs the unsynced runs were gone and
  all maps ran again, and the second loss came within a minute of success: the outputs verified before any
  process restarted. On the fourth, the start script was still waiting for MinIO, so that job met
  both losses unfinished.
- **One cluster on distributed MinIO**, with `chaos.load` on a fifth VM during both losses, a
  partition, a one-way cut and a pause: 630 commands, 63 jobs, 289 reads, no violation.

On the 128 VMs, 126 MB of captured traffic on rangesort's ports had no match for a street name that
occurred 22,089 times in the store's unencrypted traffic. Compression alone could hide the name, so
the stronger evidence is the unit test with a recording proxy. A client and a worker with a wrong
secret, and a client with none, were refused.

### After the last scheduler fixes

Seeds 1 to 300 on 6e76cfd had one violation, in seed 89: a cancelled job left one staged object on
S3. A worker was killed 66 ms after the cancellation, and the store probably completed its PUT after
the cleanup's listing. The cleanup on S3 is now repeated after 5 s
(`test_put_that_completes_after_cleanup_is_deleted`).

Writing that fix showed a worse case, which no run had met: a repeated cleanup of a succeeded job
whose manifest a user had just moved would have deleted the published objects. It now deletes
nothing (`CleanupKeepsPublishedFilesAfterManifestIsMoved`).

The same seeds on d5e70db had no violation or hang (6,274 faults, 2,248 jobs). The author of these
fixes ran them, with the unchanged runner and checker.

## Third audit: input, publication and reads of 1.1

Done by someone who wrote none of the new checks: first by reading each place that skips, trusts or
deletes something, then by giving the program what that reading suggested.

### Promises and evidence

The new tests ran against the 1.0 binary; the last column is what they saw there.

| Promise | Test | On 1.0 |
|---|---|---|
| Exact stable output, atomic commit, faults only delay, no restart from zero, loud failure | The chaos checks above | |
| A glob refuses what a directory does | `test_glob_refuses_what_a_directory_or_a_name_refuses` | Exit 0 |
| An empty object hides no prefix | `test_object_that_hides_a_prefix_from_the_listing_is_refused` | Exit 0 |
| An unfinished output is refused | `test_unfinished_output_in_the_input_is_refused` | Exit 0 |
| No source is held twice | `test_source_that_would_be_held_twice_is_refused_by_name` | Exit 0 |
| Misframed input is refused | `test_other_formats_are_refused_with_their_cause` | Exit 0 |
| Backups and uploads are refused | `test_refusal_lists_all_temporary_and_backup_files` | Names one of ten; sorts `.bak` when tried alone |
| Replaced input is detected | `test_replacement_with_equal_size_and_time_fails_the_job` | Exit 0 |
| The manifest names late and changed files | `test_manifest_names_input_that_the_output_lacks` | No such member |
| Readers check what they search or return | `test_flipped_bit_fails_only_the_reads_that_need_its_block` | Wrong record, exit 0 |
| An overwritten staged range is recomputed | `test_damaged_accepted_file_is_recomputed` | Wrong records published |
| Cleanup deletes no committed file | `test_cleanup_keeps_the_files_of_a_moved_manifest_when_another_job_takes_its_url` | `NoSuchKey` |
| Lost quorum overwrites nothing | `test_replaced_leader_overwrites_no_segment_without_read_quorum` | A segment is overwritten |
| Access rules are kept | `test_output_has_the_access_of_files_created_in_its_directory` | No ACL |
| Remote plain HTTP is refused | `test_plain_http_to_another_host_needs_permission` | It connects |
| A store that keeps chunk framing is refused | `test_store_that_keeps_the_chunk_framing_is_refused` | Exit 0 |
| Reversed bounds are refused | `test_bounds_in_reverse_order_are_refused` | Exit 0 |
| Both releases read both outputs | By hand, 20 MB on a directory and on MinIO: `verify`, `ranges`, `read` and Python, whole and in shards | Equal digests |
| Recovery repeats bounded work; optional work fails no job | The simulator's invariants; not examined again here | |

Lists and configuration files were saved in 37 other ways (encodings, line ends, spacing). 31 gave
the same records, and 6, such as an empty file, an error with the cause.

### Wrong results

Each had exit status 0.

| Input | Result | Cause | Fix |
|---|---|---|---|
| `mv mapped.dat unmapped.dat` at equal size, during the maps | One file twice, one missing. **1.0 failed this job.** | An unmapped file is pinned again without a comparison, and the commit ignored removed files. | Such a job fails if another file was removed or changed. |
| 100-byte lines after a 50-byte header line, a byte-order mark or a short first line | Garbage | One column of LFs counted as a binary field. | It counts as lines if the file ends with LF. |
| Lines that end with CR alone, or follow a form feed | Garbage | Not classified as text | Classified |
| A sorted file grows and is renamed, as a log is | 215 records for 115 | Only equal URLs or sizes were compared. | The first record finds the source, and a digest of the prefix confirms it. |
| An output, and one of its sources in another order | 200 for 100 | Another first record meant a reused name. | At equal URL and size, the content is compared. |
| `--input NEWER --exclude-sorted OLDER`, whose common source had grown | 50 records lost | "Held twice" was taken for "identical". | Versions must be equal. |
| `--input 'sorted/*.dat'` with a lost or cut range, or a damaged or absent manifest | 2,000 of 3,000 | Only the directory form was checked. | The same refusals; a single range is checked against its checksum. |
| `b (1).dat`, `b - Copy.dat` or `b.dat.1` beside `b.dat` | Doubled | No list of suffixes covers names that also hold real data. | A derived name and equal first bytes are refused. |
| The empty object `depot.fr` above `depot.fr/` | A depot missing | Any extension meant a file. | Only a usual one, or that of an input file, does. |
| `--input in/* --exclude depot-b` | `depot-b` sorted | A named directory was exempt. | It is skipped, and an unused pattern is reported. |

For shifted lines, refusing every text with an LF in each record would be simpler. But one byte of a
4-byte timestamp is LF for hours at a time, which would refuse valid files on some nights.

After the fixes, 120 jobs had their input swapped, moved, rotated or replaced at a random time, half
of them with a coordinator restart. 31 failed, and each of the other 89 outputs was the sort of the
input either before or after the change.

### What still cannot be detected

- On MinIO, an empty object without an extension beside data files may hide a prefix. It is only
  reported, because a flag such as `READY` looks the same.
- Two files of one job with equal content and unrelated names are both sorted.
- A merged read has no file contents, so it misses a source that grew *and* was renamed between two
  jobs, unless the second one used `--exclude-sorted`.
- Shifted lines pass if the file does not end with LF, and so do lines with NUL bytes.
  `--record-terminator lf` checks both.

### The property tests can fail

| Planted defect | Detected at first |
|---|---|
| No check of repeated files; of sources repeated between outputs; between an output and a file | Yes, each |
| A broken link is skipped; an unfinished output is skipped | **No**: those jobs had a second reason to be refused. Each fault now also occurs alone. |
| No block check, or no manifest check, in either reader | Yes, all four |
| No check when one block is read | **No**: a random key is rarely in the damaged block. That key is now looked up. |

All ten are detected now. The tree test also passes with 40 further seeds on each storage.

### Chaos runs

The runner now also sends input again, sorts late files, replaces staged ranges at equal size, and
reads every output and each late pair with `rangesort read`. Two checks are new: the command returns
the right records, and a complete output reports no late or changed file. No check was relaxed,
except that a replaced range, like a deleted one, may be recomputed.

| Commit | Seeds | Faults | Jobs | Violations |
|---|---|---|---|---|
| 2a13e27 | 101 to 140 | 869 | 328 | 0 |
| abc5ac4 | 201 to 240 | 839 | 380 | 0 |
| 2045d4d, with compressed outputs | 301 to 324 | 520 | 191 | 1 |

In seed 322, a worker was paused between the rename of a range and the `stat` that reads its version,
and the range was replaced meanwhile. The commit then compared the replacement with itself and
published it; `read` refused it. The worker now reads the version before the rename too
(`test_file_replaced_before_its_worker_reads_its_version_is_recomputed`).

### Tests that changed since 1.0

| Test | Change | As strict? |
|---|---|---|
| `test_changed_input_fails_the_job_and_the_next_one_sorts_the_new_data` | The change came after the first map, not before it. | No. Restored for other sizes. At equal size the job now sorts the new content, which a new test compares byte for byte. |
| `test_dry_run_reads_every_input_file` | `EIO` became `ENOSPC`, since `EIO` is retried. | No: the listing's 16 new reads let it pass without the reads that it tests. The fault is on the last file again. |
| The simulator's three fixed seeds | Removed, since seeds mean other faults now | No. Two rules had no test left: `map_stage_test.cc` and `worker_table_test.cc` fail without them. The third rule no longer exists. |
| The simulator's seeds in `./test.sh` | 150 and the scenarios, in place of 2,000 | Each checks more, but fewer schedules are tried: a seed now takes about 60 ms of CPU. Not restored. |
| The simulator's invariants | A range of another version may be revoked; the balance limit is the documented one. | Yes |
| `test_drain_survives_a_crash_and_ends_with_the_worker_process` | Expects the drained worker's maps to rerun | Yes: the count is exact. |
| `test_unfinished_job_resumes_from_state_runs_and_staged_ranges` | Replaced: a job of 1.0 is planned again. | No, by design: no stored sample shows that runs and ranges are kept. The restart tests still do, within one release. |
| `test_one_shard_detects_corruption_of_a_file_that_several_share` | Runs on an output without block checksums | Yes; `test_read_corruption.py` covers the others. |
| Reversed bounds; the deadline, memory and format messages | Expect the new refusal or text | Yes |
| Unit tests of degraded holders, slow holders, liveness, backups and the buffer pool | Replaced with the rules that they tested | Yes: `worker_health_test.cc`, `task_set_test.cc`, `fetch_schedule_test.cc`, `task_arena_test.cc` |
| The planner's random test | Above 8 TB, a slot may take the whole arena. | Looser only there, with the new plans |
| The nightly script's tests; the fixtures of the network and S3 tests | Moved | Yes: the same assertions |

## Fourth audit: compressed files and the simulator's exemptions

Done by someone who wrote neither.

### Defects

| Input | Result | Fix |
|---|---|---|
| `b.dat.gz` beside `b.dat.zst`; `b.gz`, `b (1).dat.gz` or `b.dat.old.gz` beside `b.dat` | Doubled, exit 0. `b.dat.gz` beside `b.dat` was refused. | Names are compared without `.gz` and `.zst`. |
| A sorted `b.dat` returns as `b.dat.gz`, reordered or with another first record, with `--exclude-sorted` | Doubled, exit 0 | So are the URLs of sources, which also covers outputs of 1.0 and merges. |
| The empty object `depot.fr` above `depot.fr/`, with only compressed input | A depot missing, exit 0 | An unknown size no longer counts as an empty file. |
| Lines after a header, without a final LF | Garbage, exit 0 | One column of LFs counts as lines at offset 0, after CR, or if the first record differs. |
| A valid file replaced at equal size with other member boundaries, and a lost worker | `input_malformed`, also for the repeated command | A failed comparison is `input_changed`. |

A header shorter than a record, with a cut last line, still passes. Its bytes are those of text
records with LF in a timestamp. Random binary records are unaffected, since they are never text.

| Random jobs | Count | Result |
|---|---|---|
| Members and frames cut anywhere, empty or skippable; headers up to 500 KB; wrong seek tables; truncation and flipped bits | 1,442 | 1,039 exact outputs, 403 errors with the path. 18 of those had only wrong offsets in a seek table. |
| A file replaced at a random time, mostly at equal size; half with a killed worker or coordinator | 248 | The last defect above, twice |
| The same after its fix | 351 | Each output was the sort of the input before or after. In most, the replacement came too late to matter. |

Compressed outputs were only read as code, and left to their corruption tests.

### Exemptions in the simulator

Counted in seeds 1 to 2,000, of which 263 have only uniform overloads.

| Exemption | Seeds | Are the limits of 1% and 5% still tested? |
|---|---|---|
| Replaced input: no check of the budget or of optional failures | 509 | **They were not.** Removed: 10 seeds then failed, and none of 6,000 once the attempts that run at a new pin count as lost. |
| A rolled-back log: the same | 131 | No, and they cannot be: the log has forgotten its budget. |
| Holders whose reads waited while most disks were idle | 0 of 263 | Yes: none of their 8,576 maps reran. The limit of 1% is not shown for such holders. |
| Both ends of a failed connection count as lost | 202 holders, 78 reducers | Yes: all 2,000 pass without it. It can hide a wrong blame in those seeds; the isolated-reducer scenarios allow no rerun. |
| 2 s of isolation loses a reducer's attempts | 433 | Yes, as the policy defines a loss. With 6 s, one seed exceeds the budget, by 3% when it stops. |
| A stall of 29 s loses a holder's runs | 179, and 47 of 263 | The budget then allows each run one rerun, even if all disks stall. The limit of 1% ignores losses, so it covers these, but for the exempt holders above. |
| A worker that is connected to a coordinator without power | 0 | Yes: only another check skips it. |
| Aborted attempts of an earlier session | 48 | Yes: this concerns only the arena. |
| An injected digest failure may fail the job | 8 | Yes: a comparison is required work. |
| A new measurement or plan resets the counts | 80 | Only within each plan: discarded maps are not counted. |

### Tests that changed since the third audit

| Test | Change | As strict? |
|---|---|---|
| `ReturnsEveryFileInAnyOrder` | Bounds the serialized size, not the size in memory | Slightly looser: unused capacity is not counted. |
| `test_a_misstated_size_is_measured_again` | Counts plans; one more case | Stricter |
| `test_bad_file_is_named_with_its_cause` | No longer expects the word "decompressed" | Yes, but for that word |
| The week, the chaos runs and the seeds | Some input and output is compressed. | Yes |

## Fifth audit: input that changes under a job

A model that wrote none of the code read the seal, the reconciliation and the admission, and tested
real processes on POSIX and MinIO. It fixed the defects below itself, so those fixes have tests but no
second reviewer.

### Promises and evidence

A seeded driver outside the repository acted as depots and an operator. It added, re-sent, rewrote,
extended, renamed, overwrote, copied, truncated, recompressed and removed raw, gzip and zstd files,
between commands and during them. It also changed the order of `--input`, the compression, the range
count and the policies between commands. Meanwhile workers were killed, wiped, paused and given other
memory, the coordinator was killed and paused, `sort` was killed, and urgent jobs suspended the job.

| Promise | Check, by the driver's own code |
|---|---|
| P1, P2 | The output equals the stable sort of the recorded files, in one state that they had during the command. A failed or prepared job has no manifest. |
| Each file once, or named | Each stable file is sorted, omitted, late or a true duplicate. Late outputs and their merged read equal the stable sort of all content. |
| `removed_sources` | It has each prepared file that is gone, and no renamed or present one. |
| P3, P5 | Each failure and refusal has its documented cause in the history. No command takes 150 s, and no process crashes. |
| P4, repeated commands | The job keeps its id. One rewritten file drops only its own splits. |
| Cleanup | Scratch, staging and the directory of `sort` are empty within 60 s. |

| Build | Nights | Violations |
|---|---|---|
| Just after 948d567, with few faults | 596 | 26 skipped duplicates reported as late (fixed by 6dfff18); 3 from a bound of the driver that ignored regrouped neighbours |
| 1941ee7 | 994 | Defects 5 (twice) and 6 |
| 2497eaf | 316 | None |

93 upgrade cases passed with the binary of 1.1: jobs stopped in the map, the reduce and the commit,
failed jobs, `commit_unknown`, an interrupted `sort`, its outputs in `--exclude-sorted` and merged
reads, and its readers on new outputs. `--include` and unreadable files were not exercised.

### Defects

Reading found 1 to 4 and 7, and the driver 5 and 6. Each has a test that failed before its fix.

| # | Input | Result | Fix |
|---|---|---|---|
| 1 | The original of a skipped duplicate is corrected at equal size | Exit 0 without the copy's records | 360f17c, found by the simulator at the same time |
| 2 | A failed job with ranges is repeated with another `--duplicate-files` | The old decision stayed: doubled under `refuse`, missing under `keep` | 1941ee7 |
| 3 | `--exclude-sorted` grows, or an `--input` URL is dropped, after a preparation | `removed_sources` was cleared. A file that a late output had sorted was reported as removed. | 1941ee7 |
| 4 | A gzip file of equal stored size gains or loses its header | Exit 0 with the header as a record, or without the first record | b05c984 |
| 5 | A mapped file loses its split, and is withdrawn before its next map | Not in `removed_sources` | 95909a4 |
| 6 | A file is re-sent or renamed while the listing reads its head | A good file was omitted as unreadable | 2497eaf |
| 7 | An earlier output in the input is replaced by one with equal file sizes | `input_corrupt` from every repeated command | b05c984 |

1, 2, 4 and 7 have one cause: the path that keeps a job's file list updated only the versions, although
other decisions depend on the content or on the request.

Not fixed:

- After a worker's loss, the map of a renamed file can be retried for 30 s before the listing that
  explains it, because a task that fails everywhere waits for a departed worker. So
  `test_worker_loss_after_a_change_of_sealed_files_costs_its_runs_and_those_files` failed 4 of 12 runs
  under load. Exempting unreadable input would omit a good file while its only host restarts.
- A file that was omitted as bad stays omitted, by name, if it is repaired after the job has ranges.
- By reading only: the seal ignores a refusal of a file that was rewritten at equal size, such as an
  overlap with an output in `--exclude-sorted`.

### The restored checks

| Check | Verdict | Evidence that it can fail |
|---|---|---|
| A failed digest task excuses nothing; changed input allows only the expected codes | Restored | A seal that fails at any change fails 11 of 60 seeds. |
| 2,000 seeds, and a test for each rare planted bug | Restored | The patches apply; their run was not repeated. |
| Repeated work counts across plans | Restored | Dropping all splits at a change fails 26 of 60 seeds. |
| 900 s and 120 s; any start after a power loss; 5 s and 30 s; no exemption from the 1% limit | Restored | The seeds in `simulator.md` |
| The budget after a rollback | Restored | By reading only |
| Only other versions excuse a map | Restored, then loosened by 4d5458d, which credited every attempt on a changed file. Now the pin must have changed. | 4,000 seeds pass the stricter rule. |
| A failed read is a violation at once | Restored | `test_checker.py` |

### Tests that changed since 1.1

| Test | Change | As strict? |
|---|---|---|
| `test_input_faults.py`, `test_input_versions.py` | Changed input is sorted instead of failing the job | Yes: specified, and the output is compared with the new input. |
| `test_compressed_faults.py` | No measuring pass; exact map counts | Yes |
| `test_worker_loss.py` | Two tests fix their file count | Yes: the assertions are unchanged. |
| `input_recheck_test.cc` | Replaced by `InputSealTest` and `VersionComparisonTest` | Yes. A commit compares once, so the case of a version that keeps changing moved to the seal. |
| `test_stored_formats.py` | An exact map count became a lower bound | No; exact again |
| Simulator: one leader under overload | Skipped in seeds with changing input | No; restored. Those seeds, a third, still skip the 1% limit. |
| Simulator: credits for slow disks, repeated drains, unlogged results and intermittent silence | Follow new rules of the product | Looser, each for one named cause |
| Simulator: the four regression seeds | Their workloads changed with the model | No: nothing shows that they still meet their faults. |
| `stalled-query` | The 1% limit instead of 2 reruns | Stricter |
| `OneStalledHolderLosesItsRunsAfterTheStallTimeout` | Runs move after seconds | Yes: specified |
| Chaos: a job never returns to an earlier phase | Exempts three scenarios that change input | Specified; they must keep their job id and some maps instead. |

## Sixth audit: staged checksums that the commit does not read

A model that wrote none of them reviewed 9a5f28a, c1edd6d and the fifth audit's four fixes. Reading those
fixes found no defect, and they only add tests. 9a5f28a published a corrupt checksum file in two cases,
so that readers refused a correct output. Both fixes have a test that failed before, but no second reviewer.

- The file was replaced before its worker read its version. The worker now reads the file back.
- Release 1.1 staged the file, and logged no version. The commit now reads such a file.

With one checksum file for each of 2,500 ranges and 1,024 descriptors, `read`, `verify`, those of 1.1,
the Python reader and a second job passed on POSIX and MinIO. So did coordinator crashes at four steps of
the commit, with state of both releases, a lost file or a moved manifest. Not fixed: on S3, the manifest
now takes 460 bytes for each range, so its limit allows about 900,000 ranges with staged checksums. By
reading, a reader's cache is bounded for each checksum file, so a full read keeps 32 MB for each TB.

| Test | Change | As strict? |
|---|---|---|
| `LargeJobIsPublishedWithSeveralBoundedFiles` | Replaced; no limit of 32 MiB | Yes: only logged checksums are concatenated, and their limit has a test. Each range's bytes are still compared. |
| `RangeOfRelease10LeavesTheOutputWithoutChecksumFiles` | Lost the call of a deleted function | Yes |
| `test_logged_and_staged_checksums_survive_a_coordinator_restart` | A staged file may remain if the manifest lists it. | Yes: specified. Its retention after a moved manifest had no test, and now has one. |
| `test_worker_loss_after_a_change_of_sealed_files_costs_its_runs_and_those_files` | Bounds finished maps, more tightly, instead of started maps | No. The old bound is restored for appended files. For renamed files, failed attempts have no bound: the retries that failed the test (fifth audit) remain. |
| `test_input_is_divided_among_workers_whose_scratch_is_smaller_than_an_ordinary_run` | 70 workers with 2 MB, and random records | Yes: the bound on attempts is the same, and the old workload still passes. On 2 CPUs it failed with `scratch_exhausted`, since a worker held only one run of 1 MB. The planner now allows runs of 256 KiB for such scratch. |
| `LoggedChecksumsOfAJobAreBounded` | Each call has its own URL, since the file is read back. | Yes |

## Seventh audit: the remaining changed tests

A model that wrote none of them read every change to `tests/` and to the scheduler's tests since 1.1. It
also read 43ac055, c89d8be, 0de6cf5 and 1654a57, and found no wrong output. It ran nothing.

The bound on started maps after a rename, which the sixth audit found dropped, is restored: unreadable
input is no longer retried while a departed worker may return. The job still waits up to 30 s for that
worker. Suspending the retries of every cause was tried first, but a failed scratch disk may recover.
This fix has no second reviewer.

| Test | Change | As strict? |
|---|---|---|
| `replaced-leader` | A 4 s stall of all disks, so that the job outlasts the leader's longer wait | Yes |
| `paused-inventory` | The pause starts at the Hello; changed after seed 19 failed | Yes |
| `repeated-run-loss` | Deletes the first run found | Yes |
| Loss monitor | Absent workers are lost after 6 s, not 0.4 s | Stricter |
| Loss monitor | Leader pauses under 750 ms skip no sample; attempts are also lost at an input change, unsealing, suspension or new plan | Looser |
| Loss monitor | A disk that is slower by any factor for 3 s excuses one move of each run | Looser: it could hide a needless move |
| Waste checker, leak check, model client | Credits and refusals for changed input; an empty run set is no leak | Looser |
| Seeds with changing input | Never have two clients on one output | Less coverage in those seeds |
| Rebalancer's property test | With estimated counts, only the local rule for dividing a value is checked | As strict for exact counts only |
| `KeepsPredictedBoundaries…` | Any hints, in two rounds | Looser |
| `RejectsAnswersThatDoNotFitTheQuery` | Lost the cases of decreasing counts and of no samples | No |
| `SecondReporterMoves…` | No reduce finishes meanwhile | The assertions are equal, but that case is avoided |
| `RerunStartsOnlyOnce…`, `AwaitsAnAbsentWorker…`, `test_failed_job_resumes_with_the_current_content` | Exact counts and timeouts of the new rules | Yes |
| `test_map_that_read_the_earlier_version_is_not_mixed_in` | A second command triggers the race | The same race |
| Chaos: `change_files` | Has its own check, which ignores `changed_files` and `removed_sources`; old seeds give other runs | Yes for the old scenarios |
| `compressed_input_fuzzer`, the false seek table | Follow the removal of measuring | Specified |

Open: the four regression seeds have no replacement, and no planted bug shows that the simulator's check
of failed optional work can fail. By reading, a new `--exclude-sorted` may leave a late file unnamed as
`--exclude` did, and maps no longer prefer one worker of each host once scratch is in use.

## Eighth audit: unit tests and small cleanups

A model that wrote none of them read the changes since 1.1 to six unit test files, and the commits from
9a04e10 to 93beebc.

| Test or commit | Change | As strict? |
|---|---|---|
| `tmpfs_test.cc` | Deleted with huge pages. Its read test moved. | No: `FileWriter` still preallocates, and nothing tested that the space is returned. Restored, on a disk too. |
| `LoadsTheAlignedRangesAroundEachSliceAndNothingElse` | Replaced by bounds on the bytes read | Specified. Only the local transport has a bound on bytes; the others have one on reads. |
| `FinishesWhileTheCacheKeepsNothing` | A cache of size 0 instead of an evicting thread | Yes: direct reads leave nothing to evict. |
| `CancelsRequestsWithoutWaitingForTheDisk` | Lost its checks of busy time | The sweep no longer has the meter. The queued request's test checks that busy time grows and stops, but not after a cancellation. |
| `UncachedFetchTest::SetUp` | Waits for an eviction | It could fail, since `wait_until` evaluated its condition again. Fixed. |
| `scratch_test.cc` | Runs have names; space is reserved as a file grows | Yes |
| `task_test.cc` | Two tests moved, to `map_task_test.cc` and `input_reader_test.cc` | Yes |
| `log_driver_test.cc`, `state_log_test.cc` | Three new tests | Yes |
| b36b8e6 | One check of a compressed file's header | Maps and the listing still check it. `verify` no longer does, as for raw files. |
| 9a04e10 | A restored bound and a new test | Stricter |
| The other seven commits | Refactoring and comments | No change of behaviour, by reading |

The chaos scenario `change_files` now checks all lists of the manifest. Each state of the input has
times, and the commit lists the input after the last status that showed an earlier phase. A file that
differed throughout that interval must be in `changed_files` or `late_files`. A file that a complete
preparation read, and that is gone, must be in `removed_sources`. No list may name a file without a
cause. 130 runs of this scenario alone passed. Emptying a list afterwards was detected for 19 of 36
outputs with `changed_files`, 19 of 27 with `late_files` and 10 of 51 with `removed_sources`; in the
others, the history does not prove that the job saw the change.

## Ninth audit: the tests changed from bfa6256 to 5bb761d

A model that wrote none of them read each change to an existing test. The restorations are its own.

| Test | Change | As strict? |
|---|---|---|
| The drain test (0d88b60) | Three gated interleavings; exact counts from the workers' logs | Stricter. The status may omit unlogged starts, as documented. |
| Peak RSS of a client (1ae81f0), `wait_until` (69d1099), a second gate for the first maps, two reads under a lock or a pause | Remove races | Yes |
| `run_to_full_output` (3ba1380, 5350676) | The failure waits at a gate | Stricter: every caller checks the code and the range count. |
| The false adoption (24d652d) | The product changed; one new test | Yes |
| Replaced or deleted state | SIGTERM instead of SIGKILL | No: only S3 can complete a late write. Restored on POSIX. |
| 40,000 input files (9e663b5) | In `/dev/shm`, and skipped if that is small | No. It now uses the disk then. |
| Chaos: the manifest's lists (4f9e144) | All four are checked | Stricter |
| Chaos: a forgotten submission (0da2fbe) | One failure is allowed for each rollback | Looser, as the runbook specifies. The output must still be published. |
| Chaos: a second sample (860d7a0) | Allowed unless the first leader had reported the map phase twice | No: only a successor can lack the cuts. Restored for the same leader, and once any leader has repeated the status. |
| Simulator: eight credits and exemptions (52657df, 82c2372) | See "Narrowing the credits" in `simulator.md` | Stricter than at bfa6256, also after 82c2372 |
| Simulator: five regression seeds | Four scenarios and a process test, which assert their faults | Stricter. No known bug fails `ending-partition`. |
| `IsolatedReducerReportsEveryHolder` | A second case of 500 holders | Stricter |
| Rebalancer's property test | The global rule also for estimates, in every seed. Only the first query must use estimates. | Stricter on results. The later exact search is intended, and two tests bound its use. |
| `KeepsPredictedBoundaries…`, `RejectsAnswers…`, `SecondReporterMoves…` | Undo what the seventh audit found | Restored. The second round only agrees on the stride. |
| `run_file_test.cc`, `state_log_test.cc`, `input_listing_test.cc`, the range fuzzer | Follow an interface | Yes |
| `BlocksThatCutsDivide…` | A smaller cache, which does not read ahead | No: the default cache lost its test. It now has both. |
| Busy time after a cancellation | Lost before the eighth audit | Restored as `CancelledRequestStopsCountingAsBusy` |
| `OtherRecordsUnderOneVersion…` | Two maps start instead of three | Stricter |
| Long zstd windows | The memory bound also covers the first submission | Stricter |
| An unfinished upload; the refusal of input that is all sorted | A bad file; another message | Specified |
| Projection | Nine jobs instead of three, within the same 15%, after a new fit | Yes as regression tests. They are no blind validation: `validation-40tb` is given nine lost holders, and is 18% short without them. |

### The four simulator checks that accept more

The 2,000 default seeds also pass with all four reverted, so no test depends on them.

| Check | Verdict |
|---|---|
| 900 s for every 225,000 slices | Justified: a seek takes 0.2 ms, and a disk may stay 20 times slower. It is wider than its cause, since it also applies to fast disks, and takes the slice count from the scheduler's own plan. |
| A replaced run does not count as held | Justified: no map could skip a run with other content. |
| A second credit for a map on an unreachable holder | Justified if the new version has equal content. Otherwise it excuses one needless attempt of that map. |
| A file renamed to an excluded name is removed | Justified: the job cannot see it. |

### The checks that were restored after 1.1

All rows of the fifth audit's table "The restored checks" still hold, by reading. On 07a1793,
`tests/planted_bugs/run.sh` detected all 12 planted bugs with default tests.

### Tests that changed after 5bb761d

| Test | Change | As strict? |
|---|---|---|
| `FailurePolicyTest` | Replaced by `static_assert` | Yes: the same 24 relations |
| `test_each_record_is_merged_once…` | Six listings fail | Stricter: it asserts each fault. |
| Four fuzzers | More structures and checks | Stricter |
| `ScanAndSamplesMatchWrittenRecords`, `ChecksumStagingTest`, `JsonDocumentTest`, `test_map_side_merge_is_stable` | Follow an interface | Yes |

## Tenth audit: 0da8ffd, and the commits from 61e9e48 to df3575d

A model that wrote none of them read each change to an existing test, and the product changes for
wrong results, hangs and wrong fencing. The restoration is its own.

| Test | Change | Verdict |
|---|---|---|
| `lost-host` (70d6168) | Always host 1; the limit is 17 reruns instead of 16 | Stricter: the reruns must equal that host's runs, which are 17 in seed 21. |
| Simulator: inherited losses (4e313f6) | A job that adopts a run set is credited with its lost runs | Looser, justified: those reruns are required. The credit repeats if a run set returns to an earlier job, which happened once in 4,000 seeds. |
| Simulator: results without runs (21bd65a) | Also lost after 6 s of absence | Looser, justified: only for a result that was never logged, at the timeout that loses all other work. |
| `InputSealTest`, two tests of EIO (49d2978) | Follow the new rule | Stricter: an outage that hits one file must omit nothing. |
| `test_shared_mounts.py` | Two tests also run on sshfs | Stricter. The unionfs options are the same. |
| `test_memory_is_bounded_for_each_input_file`, the expired preparation | More commands within the same bound; the state | Stricter |
| `MapBudgetTest` (2c93dc8) | A smaller budget | Stricter |
| `LateQueryMakesAHolderSlow…` (41e4521) | Expected the verdict one heartbeat later | Looser, not justified. Restored. |
| Three tests of 0bc2528 (df3575d) | Deleted | Justified: their feature was reverted, and the runbook states the limit. |
| Three scenario helpers, `read_inventory`, `digest_files` | Follow an interface | As strict |

With both new credits, `tests/planted_bugs/run.sh` detected all 12 planted bugs on 1aebf4a.

The product changes showed no defect:

| Change | Why it is safe |
|---|---|
| A standby yields (ee88f33) | It retries after the next idle period, which a dead or blocked leader cannot interrupt. |
| EPERM as EEXIST (b8049cf) | Only if the target exists. The log then compares the content. |
| Versions across hosts (0508b93, 818eb39) | Only the second is compared if one side has no more. The seal compares listings exactly. |
| Hashes in `--exclude-sorted` (44708ed) | Each has 64 bits, and a known copy needs the same URL, version and size. |
| A denied file counts as sorted (f6bc1c9) | It misses only a rewrite that keeps the size, inode and modification time, and is unreadable. The manual lacked the rule. |
| A restart at a submission (8fb3984, abe4692) | A running job always has an execution. Inherited maps and failures are matched by split and version. |
| Divided ranges (8f6eb11) | Only a seal with another hash sets a plan, and that clears the accepted ranges. No fault test is large enough to divide. With a divisor of 2 forced for small jobs, 245 process tests and 6,000 seeds gave no new failure; 4,000 of those seeds divided 139 times. |

The new process tests passed 4 times at normal load, and 3 times with 4 at once on 2 cores. The 35 short
cases passed 6 more times with 8 at once on 2 cores.
