# Bug 674: restart stops spreading of runs

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "core-leads". It is what release 2.0 left of [bug 309](bug-309-no-spreading-after-a-takeover.md).

## Symptom

After a coordinator restart, a running job no longer spread its runs to new hosts, and took twice as long.

## Cause

A host was old if a session of it preceded the first map, and the speed of the maps was known only to the leader that had seen them. A new leader had neither.

## Fix

If no session is that old, the old hosts are those that hold at least their threads' share of the runs. The speed then comes from the logged duration of the map phase.

## Cost

After a takeover, runs can also move from a few hosts that hold most of them although the cluster has not grown, if the measured serving time justifies it. One pass over the runs every four heartbeats.

## Tests

- `tests/reproductions/core-leads/bug_674_restart_stops_spreading_of_runs.py`
- The chaos workload `growth` requires the event `runs_spread` before its random faults, in half of its seeds after a takeover.

Letting that workload's delay outlast its faults, as it first did, was tried. Two of three seeds then exceeded 6 minutes although their runs had spread, one without a takeover. Each old worker keeps a run, each of which delays every range by 0.7 s, and no slow holder was found among so few.
