# Bug 141: a merged read hides an omitted file if a later night reuses its URL

State: fixed

Found by the model tester "connectors" (find 1), on 2b3457f.

## Symptom

Each night sorted one undated directory. Night 1 omitted `b.dat`, and night 2 held another `b.dat`. A read of both gave no warning.

## Cause, fix and cost

Those of [bug 44](bug-044-merged-read-hides-late-file.md): any later output with that URL counted as its holder.

## Tests

`test_another_file_of_the_same_name_does_not_hide_a_warning[later file]` in `tests/integration/test_merge_warnings.py`; 1.2 gave no warning. The original script passes.
