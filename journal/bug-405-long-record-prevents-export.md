# Bug 405: a long text record prevents an export

State: fixed

Found by a model tester.

## Symptom

An output with a text record of over 128 KiB could not be compacted, nor exported once it had retracted records. A job with another key refused every output with retractions. Each exited with status 2.

## Cause

Only reducers read the source column, and only of external runs. A search needs a record that starts in each block, and a reducer buffers several records of each output. An output with longer records is mapped, and maps could not omit records.

## Fix

The column and the retractions belong to the file (`InputFile.sources`), whether a reducer or a map reads it.

- A map digests every stored record, so the seal still compares each range with its manifest. Its runs, and their names, have only the live records. The commit requires that the runs' checksum is that of the input less the log's retracted totals.
- The retractions are part of a split's version hash, so one that is committed before the seal repeats the maps.
- In a compaction, a row gets its new source index in the map. Offsets from a run's first source would not do: a run may have any index of several outputs.
- Such a text file has one map, because a part does not know the index of its first record. Such a split records no run starts, because the sizes of segments come from its runs.

Two refusals stay. A fixed-width run has 16 bits for a source, so an output of release 1.0 cannot be compacted. Outputs beyond a reducer's memory are mapped instead, except in a compaction at fixed width, and except one whose ranges times retractions exceed 100,000: only its first file has the retracted indexes. The first version refused all of those, and the chaos workload of datasets met that with five outputs.

## Also found

- `--expect-records` counted retracted records in the client, the dry run and a repeated submission. A correct merge then exited with status 1.
- A dataset whose input was another dataset's output took the range files as sources, with their retracted records. That is now refused.

## Test

`tests/datasets/test_mapped_retractions.py`
