# Bug 122: the next night publishes a file that a night had excluded

State: partly fixed

Known issue: A nightly repeat that excludes a late file records nothing if a bad file makes it fail, so the next night sorts the excluded file once the bad one is repaired. Repeat the failed command after the repair, or move the excluded file away. A repeat that sorts a late file after an exclusion was ended records that exclusion again, so later matching files are skipped with status 0: end it again. A new `exclude` in the configuration that matches a late file of another night holds back that night's other late files with status 4 (its own repeat is refused if a sorted file matches too), or lists the file as omitted if it is malformed: move the matching late files away before the next command.

Found by the model tester "operations" (find 1), on 2b3457f.

## Symptom

One night was sorted with `--exclude FILE`. The next command sorted that file into the night's late output, and exited 0.

## Cause

Every night of the window was checked with tonight's options.

## Fix

Another night's late job gets `--inherit-options` with that night's last output, which records its options. The script drops tonight's `--exclude` and `--include` arguments there; those of the configuration file stay. The same mistake is bugs 123 and 128.

A repeat that only excludes a late file published nothing, so nothing recorded the pattern. It now adds an empty late output if a dry run with the inherited options would not find everything sorted.

Rejected: the union with tonight's arguments, since a pattern for one night would then hide another night's late file, and be recorded for good. Also rejected: inheriting for every output named `-late-N` without an option, which would leave no way to sort an excluded file later.

The model tester "window" found three faults in this. Find 2: a late output recorded the exclusions of tonight's configuration file, which later nights then inherited. That job now has `--replace-exclusions`, so it has only its night's. If two dry runs show that the file's patterns would exclude a further late file, the script writes nothing for that night, and gives status 4 if other late files wait. Find 5: the empty output was not written for a pattern in the configuration file, or beside an unfinished upload. Find 4: the manual had no way to end an exclusion; it now has one, and the refusal of a repeat without the pattern names it. Accepting that repeat was rejected, since a forgotten option would publish the file.

The same tester found that a dated `--config` path made nights without input look unsorted (find 9). A night without its own file now uses tonight's. Its lead that the wait for a lock ignored the fraction of `--timeout 0.5h` was right too.

The model tester "options" found four regressions of these repairs:

- Find 3, fixed: an exclusion was dropped if it was only in the other night's dated configuration file, or if the path began with `~`. The script now looks for `exclude` in the file that each night's job uses.
- Find 5, partly fixed: a repeat, which needs the first output's `--exclude`, recorded an ended exclusion again. If a late file matches such a pattern, the repeat now writes no late output and gives status 4. If none matches yet and another late file is sorted, the pattern is still recorded: dry runs compare files, not patterns.
- Find 2, open: if a new configured pattern matches both a sorted and a late file, the other late files wait for a repeat that is refused. Even without a sorted match they wait for the repeat, which they did not in 1.2. A fix needs a job that applies patterns without recording them.
- Find 4, open: the dry runs are compared by their count of accepted files, so a configured exclusion of a malformed late file is ignored, and the late output lists it as omitted.

No fix of the open parts was attempted.

## Cost

Two new options of `submit`. The script's host reads one more input list for each other night. A repeat with patterns takes two dry runs, or up to six if the night has a late output. Each other night takes two if its configuration file has `exclude`.

## Tests

In `tests/integration/test_nightly_options.py`: `test_file_that_a_night_excluded_stays_excluded` and `test_patterns_on_the_command_line_apply_to_their_night_alone` found wrong records, or no record of the pattern, before the fix. `test_new_config_exclusion_defers_other_late_files_to_their_own_night` has the ordinary case. The original script passes.

For those finds, these failed before the repair: `test_exclusion_in_the_config_of_one_night_does_not_persist_in_another`, `test_repeat_without_a_new_file_records_its_exclusion`, `test_config_with_the_date_in_its_name_need_not_exist_for_other_nights` and `test_fractional_timeout_applies_to_the_lock`. `test_late_output_without_the_pattern_ends_an_exclusion` follows the recipe. `test_exclusion_of_a_failed_repeat_lasts` is the expected failure: a record needs an output, and publishing one would override `--max-bad-files`.

`test_config_exclusion_is_read_from_the_file_that_the_job_uses` and `test_repeat_does_not_restore_an_ended_exclusion_of_a_late_file` found wrong records before the repairs of finds 3 and 5. `tests/known_bugs/test_known_nightly_options.py` has the expected failures for finds 2 and 4 and the rest of find 5. It also has `test_new_patterns_and_header_prefix_of_the_config_apply_to_every_night`, which passed until `--replace-exclusions` was added.

The tester's scripts for find 3 pass. That for find 5 has all 600 records, but still reports the repeat's status 4.
