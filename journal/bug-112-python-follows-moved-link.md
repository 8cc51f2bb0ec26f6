# Bug 112: Python reports damage when a link to the output moves

State: fixed

Found by the model tester "clients" (find 14), on 2b3457f.

## Symptom

`SortedOutput("sorted/latest")` raised `DataLossError` after the link was switched to the next night.

## Cause

The reader opened each file through the link again.

## Fix

It resolves links once, as the program does. That also gives it the name under which it looks for late outputs.

## Cost

Messages name the resolved path.

## Tests

`test_python_reader_keeps_its_output_when_a_link_to_it_moves` in `tests/integration/test_read_globs.py`; on 1.2 it raised `DataLossError`. The original script passes.
