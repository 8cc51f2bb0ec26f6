# Bug 141: a merged read hides an omitted file if a later night reuses its URL

State: continued

What release 2.0 left of it is [bug 573](bug-573-unrelated-delivery-ends-omitted-entry.md).

Found by the model tester "connectors" (find 1), on 2b3457f.

## Symptom

Each night sorted one undated directory. Night 1 omitted `b.dat`, and night 2 held another `b.dat`. A read of both gave no warning.

## Cause and fix

Those of [bug 44](bug-044-merged-read-hides-late-file.md): any later output with that URL counted as its holder.

The model tester "readers" (find 6) showed four gaps, which are closed: outputs were compared by base name; a night that named its files counted as a repair; a merge's omitted file was attributed to all of its nights; and a merge dropped every omitted URL that it read.

The remaining gaps are closed by recording facts instead of guessing from URLs:

- A job records each excluded output in `exclusions`, and whether that output's sources were still in its input, unchanged. Only then does `--exclude-sorted` make it the successor. A night in an emptied directory is not. For a list of 1.2, an empty `removed_sources` stands in.
- A job that only named the missing file no longer counts. It cannot be told from the next night of a depot with one file, and a lost warning is worse than a false one.
- A manifest records each late file's size, version and night in `late_file_details`. A source with that version is the file, whichever job sorted it. Any other version falls under the rule for omitted files, also in a merge.
- A merge kept one entry for each URL, so the repair of one night ended the warning of another. It now keeps one for each night.

The model tester "clients3" (find 4, on 6491d93) reused the output URL too: a merged night's omitted file was hidden by the late output of a later night at that URL. An inherited entry now has the `job_id` of the output that lacked the file, and a job that excluded another job at that URL is not its repair. Both forms of `test_later_night_at_the_url_of_a_merged_night_does_not_hide_its_missing_file` failed before.

Three more cases of a reused output URL are closed in the same way:

- A late file that the merge found by itself has no known owner. The merge now records `earlier_job_ids`, and a job that excluded a night at one of their URLs, but none of those jobs, is not the repair. Requiring the exact version was rejected, since every upload that was still growing would then warn permanently.
- A second merge attributed such a file to its own nights. It now attributes it to the first merge, and drops the entry that it finds again.
- The omitted file of a merged `NIGHT-late-1` was hidden by the next `NIGHT-late-1`, which had excluded only `NIGHT`. Any excluded output of that night now shows which night it was.

A job without `exclusions` of that night records no job id to compare: one of release 1.2, a merge of late outputs, or a late job without `--exclude-sorted`. Its name still counts, since the ordinary repair would otherwise warn permanently.

## What has no fix

Night 1 sorts `inbox/a.dat` and omits `inbox/b.dat`. Then `b.dat` is overwritten, and night 2 sorts `inbox` with night 1 in `--exclude-sorted`. In one history the depot sent the repair, and the read must not warn. In the other it sent the next day's records, and the read must warn. Files, versions and commands can be equal in both: a repair need share no byte with a bad file. The same holds for a late output, and for a merge of the night with only that file.

## Cost

A repair without a date in its URL stays reported unless its job is the night's late output, or excluded the night and found its sources. So does an undated late file that has grown after two generations of merges listed it. The optional members `exclusions`, `earlier_job_ids` and `late_file_details`; no format version changes. No further reads.

## Tests

`test_another_file_of_the_same_name_does_not_hide_a_warning[later file]` in `tests/integration/test_merge_warnings.py`; 1.2 gave no warning. `test_reused_url_of_the_next_night_does_not_hide_an_omitted_file` failed in all four forms before the first gaps were closed.

In `tests/integration/test_reused_names.py`, these lacked their warning before the last change: `test_next_night_in_an_emptied_directory_does_not_hide_an_omitted_file` (three forms), `test_repair_of_one_night_does_not_hide_the_omitted_file_of_another` and `test_merge_holds_a_late_file_only_in_its_version`. `test_later_night_at_the_same_urls_does_not_hide_a_late_file_that_a_merge_found`, `test_later_night_does_not_hide_a_late_file_that_its_merge_inherited` and `test_omitted_file_of_a_merged_late_output_is_held_only_for_its_night` lacked theirs before `earlier_job_ids`. The case without a fix has an expected failure in `tests/known_bugs/test_known_missing_files.py`.

## What closed it

Pending entries belong to one partition, so no other night's file, merge or reused output name ends one. One case remains. A depot's repair of `a.dat`, and its next delivery under that name before the partition's next sync, are both a good file at that URL, and nothing says which records the bad one had. Taking neither for a repair would make every repair need an acknowledgement, and the operator could not tell them apart either. The manual requires a dated directory for each delivery, or a checksum file. See `test_repair_of_an_omitted_file_is_decided_by_its_checksum_file` and `test_reused_undated_name_is_no_repair_for_an_earlier_partition`.

## Independent review

By a model that did not write the above. It considered requiring an acknowledgement for every repair, which is safe but stops no mistake, since the operator sees what the program sees. A checksum file decides only while it is the first delivery's: a next delivery that also replaces the checksum file passes for the repair. A dated directory always decides. It did not run the tests. Verdict: the requirement stands.

## Since then

The hashes of [bug 110](bug-110-completed-upload-warns.md#the-safer-default) decide most cases. The requirement remains for a bad file without a readable record, and for two deliveries that start alike.
