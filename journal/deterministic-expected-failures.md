# Expected failures that could pass by chance

CI requires the test of each open bug to fail. That of bug 711 passed once on an idle machine, and so failed the whole run. Every expected failure that CI runs was then read for a dependence on timing, scheduling, random data or a memory peak. The doubtful ones ran on one core and on 32.

| Bug | Dependence | Now |
|---|---|---|
| 672, 673 | Three simulator seeds, whose histories change with any request | Scripted scenarios of the scheduler |
| 701 | The heap's layout: one job peaked at 61 to 114 MiB, with a limit of 48 | Up to 20 jobs instead of 3, until one exceeds it |
| 704 | A small worker had to get a task, and report its peak within 5 s | Only small workers remain, and the peak is read from `/proc` |
| 687 | The restart could precede the expiry | It waits for the expiry |
| 689 | The failure of one range could abort the other, which the bug needs | A gate |
| 755 | The disk was filled before the commit was known to be held | It waits for the fault point |
| 809 | Metrics that were 2 s old counted as current | They must show the copy |
| 583, 808, 989, 995 | A process had 8 to 30 s to start or to connect | They wait for the event, or have minutes |
| All tests of datasets | `make_scans` took its seed from a counter of the process, so a test's records depended on the tests that its pytest worker had run | The counter starts from the test's name |

The other tests of memory exceed their limits by a factor of 1.3 (bug 702, the same peak within 1 MiB in each run) to 3.7. Those of hangs (676, 677, 694, 804, 805) fail the more surely, the slower the machine is. Two still have a margin of time. That of bug 678 waits 10 s for a lock that lasts 30 s. The script of bug 695 needs two workers not to hit a race of microseconds at once.

The 249 scripts of fixed bugs that CI runs passed on one core each. Two had limits of 2 and 3 s that their verdict did not need (559, 655), and lost them. Bug 806 takes 32 of its 90 s, of which 30 are a timer.

## What did not work

- **A range of seeds**, of which one must fail. A margin needs about ten failures, and so tens of thousands of seeds at 0.1 s each.
- **A difference of two memory peaks**, for bug 707. It showed the 15 MiB in one run of three. The test counts the heap's bytes in one thread instead.
- **A killed `generate`**, for bug 771. With 100 MB, it wrote no file in several parts.

## A failure that was no race

`test_store_is_recognized_behind_a_proxy_that_replaces_its_name` failed in one full run. That run had the product of f931097b, in which any reply identifies MinIO, and the test from before 74725a6e, whose proxy changed only one reply. The traceback has the old source.
