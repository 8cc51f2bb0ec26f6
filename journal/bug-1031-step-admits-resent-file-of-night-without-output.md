# Bug 1031: step admits resent file of night without output

State: fixed

Class: wrong answer

Cause: Corrections

Found by a model tester who read the fix of bug 1010, of which it is a remainder. It is no regression.

## Symptom

The pending file of a partition without an output is uploaded again, and then its outdated `replace` step runs. The step has no warning and exits with 0, although the file overlaps a live source. The dataset has the shared records twice, and `read --strict` passes.

## Cause

Only the plan knows that the command lacks `--allow-duplicate-records`, and the plan of a first output read no file. The claim admits every overlap of a URL in `--allow-overlap`.

## Fix

That plan reads the files whose URLs such a command has in `--allow-overlap` (`classify_input` in `src/sync/partition_plan.cc`).

## Cost

The command reads such a file once more. No format or protocol changes. The claim still lacks the option, so content that changes between the plan and the job's read is not checked for overlaps.

## Tests

- `tests/reproductions/late-fixes/bug_1031_step_admits_resent_file_of_night_without_output.py`
