# Verdicts, holders and steps

## The problem

Each sync classified every pending file again, from whatever the dataset held by then. So the passing of 31 nights, a rebuild, or another file's correction could sort a file that the operator had rejected, or retract good records (bugs 501 to 506 and 799). Whether a correction or a withdrawal removed records depended on listings, on overlap and on the order of earlier changes (509 to 514). A ledger of what was delivered and declared failed 8.4% of 300 random histories for these causes.

## The rules

1. **A verdict belongs to content.** A recorded `changed` or `overlapping` entry holds while the file has that content, and an overlap follows it to other URLs. An acknowledgement covers only the content, version, listing or absence that was reported.
2. **A correction needs a sole holder.** The holders of a source are the last rows for each URL that have it, whether or not their files exist. With a second one, the change waits. Only the original withdraws a source.
3. **Each entry prints its steps,** as complete commands with their counts.

## Where the first design was wrong

The rules were first written from reading the code. These parts changed when they met tests or counterexamples.

| First design | Why it fails | Built |
|---|---|---|
| Any `--allow-overlap` keeps both contents of a change. | A standing pattern for files with a large header would double every correction after a resend. The log also keeps each pattern, so one step would apply to all later changes of that file. | Only the file's absolute URL in the present command admits it. The claim accepts a recorded URL only if the plan has made the file `late`. |
| The sorted file stays a holder after it has got other content. | After "keep both", no URL could withdraw the old content: the original's has the new one, and a copy withdraws nothing. | The earliest remaining holder becomes the original. |
| A file's own earlier versions are exempt from the search among retracted sources. | After a grown copy or a rename, the earlier versions have other URLs, so each later correction would overlap them. | A correction ignores all retracted sources. |
| Withdrawn content is always an alias. | The step for a held correction withdraws the old content. A revert would then retract the new content and add nothing, with status 0. | A correction to withdrawn content is pending. |
| A withdrawal releases the changed file at the source's URL. | Withdrawing a truncated file would sort its remainder. | It still needs `--changed-files replace`, or its step. |
| A step repeats the operator's command. | The log has neither the configuration file nor the command's templates, and a recorded URL as `--input` counts as undated. | `dataset sync` without `--input` continues a recorded partition, as `withdraw` always did. |
| `--duplicate-files keep` resolves an `orphaned` file. | It also sorts every other copy in the partition, and the nightly command keeps it for that night. | It still works, but the step names the one file. |

`--changed-files replace` applies to a whole partition. A step for one file could have withdrawn and admitted it instead, but that takes two versions, and a rebuild refuses it while another file is changed. So the step lists all files that it replaces, and counts their records.

## Cost

- One resend makes each later correction of that content a manual step, with a version between in which the night lacks the file and `--strict` fails.
- Two files that swap their contents, and a rotated log, wait for one step each.
- Late files, exact resends, archiving, compaction and vacuum need no operator. In `bench/month.py --size 0.1 --files 10 --watch none`, all 96 commands exit with 0: 31 nights, 27 late files, 14 corrections, 17 resends and 7 withdrawals. That month corrects no file that was also resent.
- The search for holders reads the source tables of the partitions that have a copy, but only while a file is changed or overlapping.
