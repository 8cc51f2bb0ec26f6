# Bug 141: a merged read hides an omitted file if a later night reuses its URL

State: partly fixed

Known issue: If nights share one input directory and a name is reused, the later file can pass for the repair of an omitted or late one, and a merged read or a merge drops the warning. That needs a later job that has the first night in `--exclude-sorted` or reads only missing names, or a late file and a merge. Give each night a dated input directory, or read each night alone to see its warnings.

Found by the model tester "connectors" (find 1), on 2b3457f.

## Symptom

Each night sorted one undated directory. Night 1 omitted `b.dat`, and night 2 held another `b.dat`. A read of both gave no warning.

## Cause, fix and cost

Those of [bug 44](bug-044-merged-read-hides-late-file.md): any later output with that URL counted as its holder.

The model tester "readers" (find 6) showed four gaps, which are closed: outputs were compared by base name; a night that named its files counted as a repair; a merge's omitted file was attributed to all of its nights; and a merge dropped every omitted URL that it read.

The rest has no fix from what outputs record. A night that excludes the first and sorts a new `b.dat` leaves the same documents as one that sorts the repaired `b.dat` of a cumulative input. Warning in both cases would make the documented repair warn forever. `late_files` does not record its night.

## Tests

`test_another_file_of_the_same_name_does_not_hide_a_warning[later file]` in `tests/integration/test_merge_warnings.py`; 1.2 gave no warning. The original script passes.

`test_reused_url_of_the_next_night_does_not_hide_an_omitted_file` failed in all four forms before the gaps were closed, and the tester's script passes. The rest has an expected failure in `tests/known_bugs/test_known_missing_files.py`.
