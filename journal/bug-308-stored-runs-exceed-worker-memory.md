# Bug 308: a holder of stored text runs exceeds its memory

State: continued

What release 2.0 left of it is [bug 703](bug-703-stored-text-runs-exceed-worker-memory.md).

Found by a model tester, in seed 20304 of `chaos.run --workload jobs --megabytes 500 --duration 60`.

## Symptom

The input was 500 MB of TSV in about 180 runs, with records of up to 300 KB. Workers of 16 MiB kept being lost, so all runs were uploaded. One worker reached 58 MiB in the rebalancing, against a limit of 48. The output was correct.

On that input, three of five workers were destroyed every 0.5 to 3 s:

| Job | Highest RSS in the rebalancing |
|---|---|
| Four with `--run-storage` | 34, 41, 44 and 55 MiB |
| One without | 34 MiB |
| Four whose runs a drain had uploaded, without losses | 33 to 35 MiB |

`--unique` makes no difference. Larger workers and fixed-width records were not measured for this.

## Cause

Not confirmed. At 55 MiB, the worker had 45 MiB of anonymous memory and 26 threads, against about 14 otherwise. That fits the 16 threads with which `run_storage_client.cc` opens attached runs.

## Test

None yet.
