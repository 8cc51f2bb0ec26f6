# Bug 309: runs are not spread after a takeover

State: continued

What release 2.0 left of it is [bug 674](bug-674-restart-stops-spreading-of-runs.md).

Found by a model tester, in seed 20106 of `chaos.run --workload growth`.

## Symptom

One host held all runs, and an injected delay of 0.7 s slowed each of its replies. Five more hosts joined, and a standby then took over. No run moved. The job had 27 of 150 ranges after 6 minutes, when the client gave up. Seeds without a takeover recorded `runs_spread`.

## Cause

By reading: `RunSpreader` takes a host for old if one of its workers joined before the first map. `join_time` is that of the worker's last session, so no host is old under a new leader.

## Test

None yet. The workload's delay outlasted its other faults, and now ends with them.
