# The engine's part of a dataset's commit

## Problem

Release 1.3 decided inside the engine which files belonged to which night: about 3,500 lines in `input`, `client` and
`coordinator` read other outputs, names and file heads. The dataset log replaces that. The engine must call it at the
listing, the seal and the commit, without knowing its rules.

## Decisions

- **The claim is an operation of its own.** It could have been the end of the seal's listing, which already runs on an I/O
  thread. But the scheduler may still reject that listing: a map may have failed, or a second read may differ. A claim
  that commits aliases cannot be taken back, so it follows all those checks. Rebalancing runs meanwhile.
- **The record count is checked after the claim**, since the claim drops files.
- **No new commit state.** The design had `kRecording`. Every operation already reports "published" through one function,
  and an unknown outcome is already retried there, so `record_commit` is its last step. A successor and a repeated
  submission take the same path.
- **A new transaction withdraws no decision.** A submission under a new transaction shows that the old one has ended, unless
  the submission is itself stale. So a decided job is only resumed, learns of the abort at its renewal, and stops its
  publishers. The client retries for those seconds.
- **An aborted job fails, and is not cancelled**, because a cancelled job loses its runs.
- **The end of a transaction does not permit deleting a decision's files.** A committed transaction has ended too: after a
  crash between `commit` and the job's success, with the manifest moved, that would delete a committed output. The
  [cleanup](dataset-job-cleanup.md) asks the log instead.
- **A job of release 1.3 with `--exclude-sorted` finishes with its pinned files.** Failing it would have blocked an
  upgrade during a night. It reports no late files, and fails with the upgrade step if a pinned file changes.
- **A copied late file is reported by a standalone job.** The comparison that hid it read files on the coordinator during
  the commit. The warning now says "may lack". The rule for a renamed file (bug 34) was deleted too, and then restored.

## Simulator

The modelled store had no permits. It now has permits, uploads and delayed completions, and `--dataset` runs the real log,
claims and aborts. The writers are a model of `dataset sync`, not its code. The checker follows each record through the
entries, and shares none of the log's rules. 1,200 seeds passed. Of 400 seeds, these planted bugs failed:

| Planted bug | Failing seeds |
|---|---|
| `skip_dataset_commit` | 369 |
| `skip_claim_renewal` | 139 |
| `abort_without_stop` | 58 |
| `drop_absent_source` | 51 |
| `ignore_other_claims` | 7 |
| `cancel_without_stop` | 0; a process test catches it |

Not modelled: POSIX publication, a second cluster's coordinator, expiry, vacuum and readers (D2).

## What the ported tests found

A revision did not get the access rules of the output that it superseded, so a correction made a restricted night
readable. A job alerted for late files that its dataset had sorted since.

## The protocol

As of release 2.0; from `docs/architecture.md`.

`OutputCommit` starts in `preparing` under every leader. Each storage operation first looks for the job's own manifest. After a decision, that must list the accepted files. Without one, the log was restored from a backup, and the job's record is rebuilt from the manifest.

A job with a commit record cannot be cancelled. The record is withdrawn only once no publication can still succeed: after a rejection of the only one, or after its publishers are stopped. That happens if the output holds another manifest, if the job's transaction was aborted, or on POSIX if a range is lost.

Each leader creates a *permit*, `.permit-EPOCH_ID` in the staging directory, before it logs a decision. To publish, it creates its assembly directory (POSIX) or its upload of the manifest (S3), and then checks the permit. To stop publishers, a leader deletes all permits, discards all assemblies or aborts all uploads, and reads the manifest last. If that fails, the record stays, and the job ends with `commit_unknown`. Every cancellation stops publishers first, because a restored state may lack the record.

| When | Step |
|---|---|
| Each listing | Files whose URL and version the log knows are dropped unread. |
| Before the seal | `claim` records the job's digests. The job drops the files that are copies or conflict, keeps its other runs, and claims again. With nothing left, it ends as `cancelled`, without an output. |
| After each new permit | `renew` confirms that the transaction is open, and that its claim has the output's totals. |
| After the manifest | `commit`. Only then does the job succeed. |
| Cancellation, expiry | `abort`, unless the dataset was deleted or replaced. Beneath an absent mount, the cleanup waits. |

To abort, any writer stops the job's publishers, reads the manifest, and appends `abort`, or `commit` if it has found one. A `renew` in between makes it start again. So either the permit is deleted, or the renewal sees the abort: an aborted job never publishes, and every published output is committed. The job fails with `transaction_aborted`, and keeps its runs and ranges for the next transaction. Its cleanup deletes the files of every decision that the log has not committed and no longer can.

Each record keeps its source index through the runs, and reducers write the source column. A retraction is then a part of a claim and its commit. The snapshot lists each output's retracted indexes and their totals; readers omit those records.
