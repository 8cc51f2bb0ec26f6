# Bug 174: a merge that lacks a night's late output is silent once the input is archived

State: fixed

Found by the model tester "clients2" (find 2). Release 1.2 has it too.

## Symptom

`--input 'sorted/2027-03-??'` left out `2027-03-01-late-1`. With the night's input archived, neither the merge nor a reader of the month warned.

## Cause

A merge inherited only what manifests record. Only readers looked for late outputs.

## Fix

A merge looks for the late outputs of each output in its input. It names those that it lacks, and adds their sources to `late_files`, with their versions. The usual rule ends the warning where another output holds them. If it may not list the parent, it looks for `-late-1`.

Rejected: listing the late output's URL. The warning would stay once that output is moved, or merged twice. A refusal was rejected too, since a month and its late outputs may be merged separately.

## Cost

Each listing of a merge's input lists the parent of each first output once more, and reads the input lists of the late outputs that it lacks.

## Tests

`test_merge_without_a_late_output_of_an_archived_night_reports_its_files` in `tests/integration/test_reused_names.py` had an empty list before. The tester's script passes.
