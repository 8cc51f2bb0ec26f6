# Bug 407: an export was read together with its own night

State: fixed

Found by a model tester. It was in no release.

## Symptom

`read` of an export and one of its partitions returned those records twice, with exit status 0 and a warning about unknown sources. A job did not compare a compacted output with the output before it.

## Cause

Only jobs resolved an input list's references to source tables. They also gave a compaction's sources the group of the previous output, and sources of one group are not compared.

## Test

`test_read_compares_the_sources_of_exports`
