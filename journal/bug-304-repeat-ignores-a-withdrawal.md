# Bug 304: a finished job is reported as current after a withdrawal from its input

State: fixed

Found by a model tester.

## Symptom

After `sort --input DATASET --output O` and a `dataset withdraw`, the same `sort` exits with status 0 and no warning. `O` has the withdrawn records. Changed input must be refused, as it is for `dataset export`.

## Cause

A withdrawal changes no range file, and only those are compared.

## Fix

A repeated submission compares the retracted records of the job's files with `retracted_input` of its manifest. An output's retractions only grow, so the count suffices.

## Test

`test_finished_job_is_refused_after_a_retraction`
