# Bug 53: a grown copy with a short or constant head, and a copy of a range file, are sorted twice

State: continued

What release 2.0 left of it is [bug 571](bug-571-grown-and-corrected-copy-is-sorted-again.md) and [bug 572](bug-572-copy-of-source-with-few-samples-is-sorted-again.md) and [bug 792](bug-792-small-original-inside-large-file-is-sorted-twice.md) and [bug 793](bug-793-files-that-share-half-are-both-sorted.md).

Known from the journal, and found by the model tester "input" (find 21), on 2b3457f.

## Symptom

Exit status 0 with the shared records twice, for `--input day copy-of-a-range.dat`, and for a grown copy of a file that starts with constant filler, that has one record, or that grew at its start.

## Cause

Range files were left out of the comparison. A head needs a majority of distinct records to identify a file.

## Fix

Range files are compared with the job's plain files. The model tester "proof" saw that `--exclude-sorted` still sorted such a copy. It now refuses a file that has the size of an excluded output's range and duplicates it.

A cut, grown or recompressed copy has another size. The late check reads the head of each new file anyway, so it now also looks up the file's first key among the `first_key` of the excluded ranges, and compares the heads of those that match. Reading the head of every range was rejected, since each nightly command would read all ranges of its window.

A digest also has the hashes of the records at indexes 16, 32 and so on up to 2,048. If a head is filler, two distinct ones of those identify the file. One would not do, since a header may end with a constant record. The input list has them only for such files, so sources of earlier releases lack them.

A digest also has a hash of the last 16 records, unless they are filler, and two files with an equal one overlap. That finds a copy that grew or was cut at its start. A late check reads no tail: the listing before the seal has the maps' digests, and refuses the file then. A majority, as for heads, was rejected: it needs 16 hashes for each source, and a trailer of 9 constant records would match.

Reading the larger file's first bytes, to compare their checksum with the smaller one's, was rejected. In a format with filler, all heads are equal, so the coordinator would read the whole night.

The model tester "warnings2" found two faults of the comparison of tails:

- Find 6: a late copy of exactly the last 16 records was sorted, because a file of a head's size was taken for the head of a longer one. A map's digest now always counts as whole.
- Find 5: the failed job for a refused late copy stayed after the copy was removed, and blocked the month's merge. The fix of bug 135 covers it: a submission that finds nothing to sort cancels that job.

## What remains

- **One record.** No rule is right. `a.dat` with record `r` and `b.dat` with `r` and more are also an idle and a busy depot with one header record, which must be sorted.
- **Under 16 records, grown at the start.** No rule is right. The two files are also an idle and a busy depot with one trailer.
- **A source of an earlier release, grown at the start.** Its input list is the same whether or not the new file ends with it. Only the source itself could tell, if it still exists, and a late check promises not to read an unchanged source. That was not built.
- **Records shared only in the middle.** The two files are also those of two depots that include one block of reference records, which must be sorted. Finding every overlap needs a digest that grows with the file. The smallest record hashes of each file would find large overlaps, but would refuse that valid input, and were not tried.
- **A copy of an excluded output's range with another start and size.** A manifest has no tails, and nothing in the file's head names the range. Reading the end of every range in each late check was not tried.
- **Filler** of over 1,024 records, or a file that ends before the second of those indexes after its filler. With at most one record after the filler, the case equals that of one record. For the others, hashing the first records that differ from the filler was not tried.

## Cost

For the tail: 16 more record hashes for each block that a map reads, up to 67 bytes for each file in its result, and the optional `tail_checksum` (35 bytes) of the input list. Files that end with the same 16 distinct records are refused.

Up to eight more record hashes for each file, and 34 bytes in its map's result. A late check reads up to 2,049 records of a file that has a source's filler head. It also reads the head of each excluded range that has a new file's size or first key, and that file's head once more. With a key of few values, that can be most ranges. The optional `body_hashes` of the input list.

## Tests

`test_copy_of_a_range_file_is_a_duplicate` and `test_grown_copy_that_starts_with_filler_is_a_duplicate` failed on 1.2 with exit status 0. `test_copy_of_a_range_of_an_excluded_output_is_refused` failed after the first fix. The second test also sorts a distinct file with the same filler. `test_changed_copies_of_a_range_are_refused` got exit status 0 on 46b7c4b. `tests/known_bugs/test_known_duplicates.py` has each remaining case. `tests/integration/test_prepended_copies.py` has growth at the start, for a job, a late job and both readers; before, each sorted or read the records twice. The script of the range copy passes. That of the grown copies fails only for one record.

`test_late_copy_of_exactly_the_last_16_records_is_refused` had exit status 0 before. `test_removal_of_a_refused_late_copy_leaves_no_unfinished_output` is an expected failure of bug 135. Both of its scripts pass.

The model tester "input5" (find 2) showed that a cut or grown copy of a range that starts with filler is still sorted, since only 16 records of a range are digested. No fix was attempted. `test_cut_copy_of_a_range_that_starts_with_filler_is_refused` is an expected failure.

## What changed in release 2.0

[The overlap rule](overlap-rule.md) finds a copy that changed at both ends or was reordered, one after any amount of filler, and one of a range that starts with filler. `tests/integration/test_overlapping_files.py` and `tests/datasets/test_dataset_overlaps.py` have those cases.

Two cases have no right answer, as above: an original of one record, and one of under 16 that may be a trailer. The third is a limit of the digest, and not of the problem. A sketch of 64 hashes of the larger file has too few of the smaller one's, so the rate falls from 95% at three times the size to 0.5% at eight. Closing it needs a sample that grows with the file, or a pass over the sorted records. The last section narrows that.

## Independent review

By a model that did not write the above. Through `dataset sync`, it delivered originals of 1, 2, 3, 8, 15 and 16 records, and then a copy under another name with 200 more at either end. Growth at the end was pending from 2 records on, and growth at the start from 16. An original of 1,000 records was found in the middle of a file 2 times as large, and not at 5 and 11 times. That is what the known issue says.

For the two small cases it considered making such a file pending, with `--allow-overlap` as the declaration. That publishes nothing wrong, but holds back every busy depot's file as soon as one idle depot sends only its header or trailer, and the pattern that ends that would also turn off the rule for real copies. The claim stands for these two.

It does not stand for the middle. Equal records have equal keys, so a pass over the sorted records could count exactly those that two files share, without refusing valid input. That costs time, and across outputs a second read. Verdict: the bug is rightly open, and no requirement.

## A sketch that grows

No digest of bounded size can show every block of 16 records. So the question was how far a fixed cost reaches. Only the last option was built; the costs of the others are calculated.

| Option | Fault |
|---|---|
| Decide on 7 samples if all are shared | It reaches a ratio of 8. One file in 16,000 with a reference block of 25% is refused, which is three in a night. |
| A sketch of 1,024 for every file | It reaches a ratio of 30, for 200 MB in each night of 50,000 files. |
| One record in 4,096 | 400 MB for 40 TB, and nothing for an original under 130,000 records |
| Probe each record against a filter of the other sketches | The sketches of the same job exist only after its maps, so it is a second read. It cannot find an original that arrives after the larger file. |
| Count equal records in the reducers | A run does not say from which file a record is, and it compares nothing with other nights. |
| **One sampling rate for each job** | Chosen |

A sketch keeps every hash below a threshold, but at least 64 and at most 4,096. The coordinator sets the threshold so that a job of N records has 16√N such entries, and at most 2²⁰. Only files that are large for their job get any, and those are the ones whose sample was too thin. An original is found if about 32 of its records are below the threshold. Sketches with different thresholds still compare, since each is a prefix of one order.

| Records in the job | Extra bytes in the log, at most | Smallest original that is found |
|---|---|---|
| 1 million | 64 KB | 2,000 |
| 200 million, as in the main job | 0.9 MB | 28,000 |
| 4.3 billion | 4 MB | 130,000 |
| 400 billion, or 40 TB | 4 MB | 12 million |

The input list and the source table hold the same entries. A list with over 8 million of them, such as a month of very large nights, keeps 64 for each file. A merge's coordinator holds up to 4 MB more for each night. A job of a million equally small files has no extra entry.

In the main job at 4 GB, all of `add_sketch_entry` took 0.26% of the job's CPU time, by `perf` in one run of a clang build. The share falls with the square root of the size.

`overlap_benchmark`, 20,000 pairs each, with 32 expected entries for the original. Percent refused:

| Pair | 64 entries | Extra entries, half shared | **Extra entries, three quarters shared** |
|---|---|---|---|
| In the middle of 3, 8, 30 times | 94.4, 0.4, 0 | 99.9, 99.9, 100 | 100, 100, 99.9 |
| In the middle of 100 times | 0 | 99.9 | Not run |
| Grown 10 times, 25% corrected | 80.3 | 98.5 | 86.8 |
| Distinct; common first 25%, 40% | 0.015, 4.8 | 0.085, 9.8 | 0.015, 4.8 |
| Distinct; common last 25% | 5.1 | 0.85 | 0.96 |
| Distinct; 25%, 40% of one in a file of 10 times | 0, 0 | Not run | 0, 0.005 |

The first version applied the old majority to the extra entries. It doubled the false refusals, because many more pairs now have a sample of about 32. So a majority counts only among the first 64, and the whole sample needs three quarters. It also refutes a common end more often.

**What remains:** an original below the table's size, or below 1/128 of the larger file, is found only up to a ratio of 3. In a night of 40 TB and 50,000 files, that includes one of average size. `test_small_original_in_the_middle_of_a_much_larger_file_is_refused` is the expected failure.

The new cases of `test_overlapping_files.py` and `test_day_and_the_month_that_has_it_in_its_middle_overlap` had status 0 before. The bound on the log in `test_coordinator_growth.py` gained the term for the extra entries.

## Window samples

[Window samples](window-samples.md) find an original in one piece from 512 KiB and 1/40 of the larger file, or from 15 MB in a night of 40 TB. `test_half_hour_in_the_middle_of_a_week_is_refused_in_one_job_and_in_a_read` and its counterpart for datasets had status 0 before. The expected failure has an original of 5 KB.

## Window samples, and a second review

[Window samples](window-samples.md) find an original in one piece from 512 KiB and 1/40 of the larger file, and from 15 MB in a job of 40 TB. A model tester that did not write them had 73 of 73 originals of 530 to 700 KB refused inside files of 6 to 30 MB, in all formats and either order of arrival, and none of 23 reference blocks. Its verdict on the remainder: a requirement on the input, since no bounded digest separates those copies from valid files once the original is archived. The known issue and its expected failure stay, because such a copy is still billed twice.
