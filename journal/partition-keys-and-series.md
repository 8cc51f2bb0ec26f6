# Partition keys, series, input owners and missed dates

## Problem

Release 2.0 recorded only a partition's name. Each command guessed its key by matching `--output` against that name, three places guessed its series, and four ordered partitions by the bytes of their names. Model testers found 22 bugs with this cause ([515](bug-515-unpadded-month-gives-undated-input-to-older-night.md) to 534, 797 and 798), two of which lost records. A date without a delivery left no trace (543).

## Rules

- The log records each partition's key. A partition belongs to a command if `--output` formats that key to its name (`sync/series.cc`).
- An input that several partitions have recorded belongs to one (`dataset/input_owner.cc`). Templates that lead two partitions to one file are refused (`sync/input_conflicts.cc`).
- Each expected date between two partitions is `missed` (`sync/partition_gaps.cc`).

## Where the first plan was changed

The plan came from reading the code. These parts did not hold, or refused more than they had to.

| Plan | Why not | Instead |
|---|---|---|
| Refuse every command that owns no partition | Two series in one root are documented, and the controls of bugs 516 and 517 are such roots. Only an edited `--output` is ambiguous. | Refuse it only if a partition under another name has the same input and the same sort key. If the input has moved too, the edit starts a series, and a read of both is refused for their common files. |
| Give old partitions the template's series | An adopted `backfill` would stay behind, and its resent files would be sorted again. | An old series keeps its id. The second command that records keys in it moves its own partitions out. |
| Move out every partition that has the command's input under another name | Such an output may be a late output of release 1.3 with a name of the operator's, whose files would then be sorted again. | As above: only another command's keys are evidence. |
| A copy from a partition without a key is pending | With the ids kept it is an alias, as in 2.0, and needs no operator. | Nothing |
| `--output ROOT` names only flat partitions | Release 2.0 let it continue nested ones, and add flat ones beside them. | It also owns nested partitions of the same series. |
| Refuse `NAME.gz` beside the partition `NAME` | Compressing old nights in place is ordinary. | It is that partition's input. |
| An undated input belongs to the last key | `--partition north` after `--partition south` would never get files, and neither would a missed night. | Dates order by key, other names by their first commit. A named partition without an output takes the input. |
| Refuse `replace` with any undated input | Most inboxes have unique names, which are not ambiguous. | Refuse it if a file there has a recorded URL and another version. |
| A backup directory is pending | An entry needs a partition, and format 1 cannot remove one after `--exclude`. | It is refused with exit status 2, and the other partitions proceed. |
| Other content at another partition's dated URL is `changed` | That needs corrections across partitions. It arises only through links, globs and moves. | Those inputs are refused, or stay with their first partition. |
| Every date in a long gap is missed | One missing week would give 13 partitions. | Only the dates at multiples of the interval. |

Conflicts are found by comparing the inputs' texts, since `north-*.dat` matches `north-east-*.dat`. Listing all partitions first would find a file with two dates under `*{date}*` as well, but would double the listings of each sync. Such a file is an alias in its second partition.

## False refusals

The 1,063 process tests of datasets were run as valid input, and 60 failed. Of those, two expected bug 507, and 52 used dates that are days or weeks apart, and now declare an interval or close the gap. Three made a second series with the same input and key, two had the partitions `d[1]` and `d1`, whose first does list the second's files, and one had unrelated files below a derived template.

## Cost

An idle sync of 365 partitions, 363 of them missed, first took 1.9 s against 0.04 s with release 2.0. Most of it was the parsing of dates in each comparison of two keys, which `is_date_key` now does by hand. It then took 0.09 s.

## Limits

- Partitions cannot leave the log, so gaps that were recorded before `--expected-interval` was declared need one `--partition GLOB --allow-empty`.
- A partition that `dataset init` has adopted gets its key from the first sync. Until then it is ordered by name.
- If release 2.0 has already made the target of a move a second partition, both stay.
