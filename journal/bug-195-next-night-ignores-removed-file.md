# Bug 195: the next night exits with 0 although a night lacks a removed prepared file

State: open

Known issue: If a prepared file is removed before its night, that night's commands exit with 4 and readers warn, but the commands of the following nights exit with 0. Act on the night's own status.

Found by the model tester "operator3" (find 15), on 6491d93. Release 1.2 has it too.

## Symptom

The next night exited with 0. For a file that is removed after the commit, it exits with 4.

## Cause

`check_night` in `deploy/nightly.sh` runs only the late job of another night, and does not read its first output's `removed_sources`.

## Fix

None was built. That member never changes, and stays after a deliberate removal or a restoration (bugs 133 and 170). Reporting it would give three more correct nights status 4, so those bugs must be fixed first.

## Tests

`test_next_night_reports_a_removed_file_of_the_preceding_night` in `tests/known_bugs/test_known_nightly.py` is the expected failure.
