# Bug 301: optional maps of compressed input exceed their budget

State: continued

What release 2.0 left of it is [bug 691](bug-691-simulator-seeds-exceed-rerun-budget.md).

Found by the simulator: `simulator --streams --seed 63001205`, built with g++.

## Symptom

Optional work is 79.6 MB, and the budget 75.4 MB. The run has slow links, saturated processors, coordinator pauses and corrected input. The cause was not traced. It resembles the underestimated streams of [bug 118](bug-118-needless-slow-verdicts.md).

## Test

See bug 691.
