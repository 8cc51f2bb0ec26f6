# Adoption of earlier outputs

## Problem

Users have nights from four releases. Each recorded less than a dataset needs: 1.0 no checksums, 1.1 no heads, 1.2 only the URLs of skipped copies. A sync that does not know a sorted file sorts it again.

## Decisions

- **One entry.** Tables are named by their content and written first, so a killed adoption leaves only files that its repeat reuses.
- **The lookup of a sync finds duplicates.** Each output is looked up in a snapshot of those before it. That reads up to 31 partitions' tables for each output, and the checksum indexes of all. A one-pass index would be faster for years of nights, but would be a second implementation of the rule. An unoptimized build adopted 31 nights of 3,000 files in 11 s and 17 MB. Larger cases were not measured.
- **Adoption is repeated by every sync.** An old script can publish a night or a `-late-N` afterwards. Fencing it would need a change of an output, and ignoring it would sort its files again. So `adopt` also appends to a partition, and a repeat is pending as `duplicated`. This is also why the nightly command may continue an unfinished job instead of refusing it.
- **Old sources are read at adoption, not on demand.** The proposal read a source when a new file shared its first record. With a header record that is every source, in every claim. The digests of 1.2 and 1.3 are compared as they are; see [overlap-rule.md](overlap-rule.md).
- **A file of 1.0 is trusted if the checksums of all files add up to the manifest's.** Its modification time alone would lose every file after a restore, and would accept a correction by `cp -p`. If the sum is wrong although all times match, all files of that output are pending as `changed`.
- **A copy whose holder is gone is `orphaned`.** The holder was either merged and billed, or deleted by mistake. Recording an expired source would lose the records in the second case, and doing nothing would repeat them in the first. Refusing the adoption would stop the nightly command. So the file is pending, until `--expired` or `keep` decides. The same holds for all unknown files of a night whose late output remains without its first.
- **A source that was deleted from the input is not pending.** Release 1.3 listed it in `removed_sources`, but its records are in an output, and absence no longer means withdrawal.
- **Outputs with other names and another key are another series.** Otherwise a second sort of the same input would consist of aliases, and be empty.

## What was wrong at first

A late output ends an `--exclude` pattern of its night if it holds a file that the pattern matches. The first version also matched the directories above the input. The samples on POSIX passed; a week that 1.3 wrote to a bucket named `test-…` lost the pattern `test-*`, and the sync sorted an excluded file. `test_pattern_that_also_matches_a_directory_above_the_input_stays` failed before the fix.

A looping link beside the nights failed every sync. It is now no output.

A model reviewer then ran the nightly tests of 1.3 with the released program, and before each command let 2.0 adopt and run it instead. That showed four wrong results, each now with a test that failed first:

- An orphaned copy was known only by its URL and night, so another night sorted it again. It is now known by content.
- A copied root imported the nights of its original as expired, and a deleted night then stayed empty with status 0.
- A holder named `12-34-56` counted as a night, whose files need no record.
- A late output that was older than its first output ended that output's patterns.

If a night left a file to an output in the root that the nightly command does not adopt, all its unknown files are `orphaned`. The message called that output deleted: [bug 353](bug-353-unadopted-output-called-deleted.md).

## Checks

`tests/formats/week-1.N` are weeks that each release wrote with its own script; `tests/support/week_sample.py` makes them. The suite adopts them on POSIX and, copied, on MinIO, and kills the adoption at every write.

With the released programs, and outside the suite, each release also wrote its week directly to POSIX and to MinIO. After three killed adoptions and a complete one, reads had the release's hashes, no output had a new version, and after all input was rewritten the nightly command sorted only the one new file. The scripts of 1.2 and 1.3 then published a further `-late-N`, which the next command adopted without a repeat. A job that 1.3 had mapped in part was continued by `wait` and by the nightly command, and a cut copy in it was still refused.
