# Bug 408: an export is not compared with its dataset after a move

State: fixed

Found by a model tester.

## Symptom

After `dataset export sorted --output month` and `mv sorted moved`, `read month moved` exits with status 0 and returns every record twice. Before the move it is refused.

## Cause

An export lists no sources. It refers to the dataset's tables by the pinned URLs of its input, which are absolute. [Bug 407](bug-407-export-read-with-its-night.md) made readers resolve them.

## Fix

A read or job refuses an export whose reference does not resolve, if it has other input too. `--duplicate-files keep` declares that they are distinct. The export alone is read as before.

Recording the ids of the dataset and its tables would accept two distinct exports without that option. It was not built: it changes the input list, and says nothing about a plain file or another dataset.

## Test

`test_export_of_a_moved_dataset_is_refused_beside_other_input`. The expected failure that it replaces had exit status 0.
