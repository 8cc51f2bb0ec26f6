# Bug 120: the fix for excess reruns after a host loss is not shown on real processes

State: fixed

First recorded in [failure-policy.md](failure-policy.md), and listed as open by the model tester "known", on 2b3457f.

## Symptom

At 40 TB on 250 VMs, one lost host with about 64 maps caused 657 reruns.

## Cause

It is inferred, because the run's events were not kept. Three rules in `src/scheduler/failure_policy.h` were changed before release 1.2, but had run only in the simulator.

## Fix

None was needed: what was missing was the demonstration.

One machine runs 200 workers of 16 MiB on 10 hosts. Each host is a network namespace with its own host name, on one bridge. The job sorts 1.6 GB with 180 maps into 1,200 ranges. After at least 200 ranges, the link of one host goes down, so that no peer sees a connection close, and its 20 workers are killed and their scratch deleted. All processes shared six cores of a machine that was busy with other work. Every output was compared with a NumPy sort.

| Build | Ranges done at the loss | Runs on the host | Map reruns | Map attempts | Reduce attempts | Seconds |
|---|---|---|---|---|---|---|
| After 1.2 | 423 | 19 | 19 | 199 | 1,212 | 29 |
| | 479 | 27 | 27 | 207 | 1,212 | 28 |
| | 375 | 21 | 21 | 201 | 1,212 | 27 |
| 1.2 | 403 | 20 | 20 | 200 | 1,212 | 23 |
| | 480 | 19 | 19 | 199 | 1,212 | 36 |
| | 471 | 18 | 18 | 198 | 1,212 | 33 |

Exactly the lost maps ran again, no accepted range did, and the events name only 20 suspected workers and no slow or unreachable holder. The budget would have allowed nine more maps.

The hosts here are equally fast, have one disk, and serve their runs from the page cache. The unequal holders that probably caused the 657 reruns are still covered only by the simulator's `unequal-hosts`, and the VM run was not repeated.

## Tests

`test_lost_host_costs_only_its_maps_and_the_budget` in `tests/faults/test_membership_changes.py`: with `-m large -s` it prints the figures above, and by default it runs 8 workers on 4 hosts. It passes on 1.2, which has the changed rules.
