# Bug 122: the next night publishes a file that a night had excluded

State: fixed

Found by the model tester "operations" (find 1), on 2b3457f.

## Symptom

One night was sorted with `--exclude FILE`. The next command sorted that file into the night's late output, and exited 0.

## Cause

Every night of the window was checked with tonight's options.

## Fix

Another night's late job gets `--inherit-options` with that night's last output, which records its options. The script drops tonight's `--exclude` and `--include` arguments there; those of the configuration file apply to every night. The same mistake is bugs 123 and 128.

A repeat that only excludes a late file published nothing, so nothing recorded the pattern. It now adds an empty late output if a dry run with the inherited options would not find everything sorted.

Rejected: the union with tonight's arguments, since a pattern for one night would then hide another night's late file, and be recorded for good. Also rejected: inheriting for every output named `-late-N` without an option, which would leave no way to sort an excluded file later.

## Cost

A new option of `submit`. The script's host reads one more input list for each other night. A repeat with patterns on its command line takes one dry run.

## Tests

In `tests/integration/test_nightly_options.py`: `test_file_that_a_night_excluded_stays_excluded` and `test_patterns_on_the_command_line_apply_to_their_night_alone` found wrong records, or no record of the pattern, before the fix. `test_new_patterns_and_header_prefix_of_the_config_apply_to_every_night` has the ordinary case. The original script passes.
