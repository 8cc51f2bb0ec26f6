# Bug 556: abort deletes ranges of moved manifest

State: open

Class: loss

Cause: Aborted dataset transactions

Known issue: If a manifest is moved away between its publication and the transaction's abort, its range files are deleted.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Attempts

On S3, a job that was stopped before its manifest, and one whose manifest a user moved away before the commit, leave the same objects, state and log. The first must be cleaned up, or each abort leaks an output. A record of the publication would have to follow it, and so has the same window. No command has confirmed that output, and its input files stay pending until a sync sorts them again.

## Independent review

The two histories are equal, but a fix need not separate them. Left to try: an abort keeps the range files of a job that has decided to commit, and `vacuum` deletes them after the retention. A manifest that returns in that time then still has its files.

The first half of that was then built: the cleanup kept a decision's files. The bug's test passed, and five tests of `test_dataset_job_cleanup.py` failed, since each such abort leaked an output. It was undone. The second half needs a record of aborted jobs in the log, and was not built. It would protect little: the next sync publishes the same files under the same name, after which the moved manifest cannot return.

## Tests

- `test_abort_keeps_the_files_of_a_moved_manifest` in `tests/known_bugs/test_known_transactions.py`
