# Bug 696: rebalancing many ranges does not end

State: open

Class: hang

Cause: Number of rounds

Known issue: Rebalancing 100,000 ranges on one worker of 16 MiB takes over 200 s.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Tests

- `test_rounds_of_rebalancing_do_not_grow_with_the_range_count` in `tests/known_bugs/test_known_capacity.py`. With 100,000 ranges, 20 MB took 17 rounds and 1 s, and 500 MB took 77 rounds and 30 s.
