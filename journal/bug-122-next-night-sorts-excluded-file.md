# Bug 122: the next night publishes a file that a night had excluded

State: partly fixed

Known issue: a repeat that excludes a late file records nothing if a bad file makes it fail, so the next night sorts the excluded file once the bad one is repaired. Repeat the failed command after the repair, or move the excluded file away.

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

## Cost

Two new options of `submit`. The script's host reads one more input list for each other night. A repeat with patterns takes two dry runs, as does each other night if the configuration file has `exclude`.

## Tests

In `tests/integration/test_nightly_options.py`: `test_file_that_a_night_excluded_stays_excluded` and `test_patterns_on_the_command_line_apply_to_their_night_alone` found wrong records, or no record of the pattern, before the fix. `test_new_patterns_and_header_prefix_of_the_config_apply_to_every_night` has the ordinary case. The original script passes.

For those finds, these failed before the repair: `test_exclusion_in_the_config_of_one_night_does_not_persist_in_another`, `test_repeat_without_a_new_file_records_its_exclusion`, `test_config_with_the_date_in_its_name_need_not_exist_for_other_nights` and `test_fractional_timeout_applies_to_the_lock`. `test_late_output_without_the_pattern_ends_an_exclusion` follows the recipe. `test_exclusion_of_a_failed_repeat_lasts` is the expected failure: a record needs an output, and publishing one would override `--max-bad-files`.
