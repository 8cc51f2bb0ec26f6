# Bug 435: two nightly commands abort each other's transactions

State: fixed

Found when `test_nights_that_start_together_sort_a_common_file_once` failed once in CI. It was in no release.

## Symptom

Two commands with different input for one partition both exited with status 1 and `transaction_aborted`, and the partition had no output. No record was lost or repeated.

## Cause

A command ends its cluster's open transaction if that has other work and no running job. Between the other command's `begin` and its submission, there is none. Each did so to the other. Only a watch allowed for that interval.

## Fix

Any command waits up to 5 s for the job of a transaction that began within 30 s and still has its lease. After a kill in that interval, the next command with other work therefore starts 5 s later. A submission that takes longer can still lose its transaction.

## Test

`test_night_does_not_abort_a_transaction_whose_job_is_about_to_be_submitted` holds the first command after its `begin`. Before, its transaction was replaced.
