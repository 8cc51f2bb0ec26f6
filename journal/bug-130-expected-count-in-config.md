# Bug 130: `expect_records` in the configuration file blocks late files

State: fixed

Found by the model testers "operations" (find 6) and "connectors" (find 7), on 2b3457f.

## Symptom

Each late check was refused for its count, with exit status 4. A repeat with the night's new total sorted the late file, but also exited 4.

## Cause

The script removed the option only from the command line, and took every `input_changed` for a changed file.

## Fix

Late jobs get `--expect-records any`, a new value that overrides the file. If a repeat is refused with `input_changed` and has a count, the script repeats it without the count, and then compares the count with the total of the night's outputs.

## Cost

One more submission for such a repeat.

## Tests

In `tests/integration/test_nightly_options.py`: `test_count_in_the_config_applies_to_the_first_output_or_to_the_night` got exit status 4 before the fix. The three original scripts pass.
