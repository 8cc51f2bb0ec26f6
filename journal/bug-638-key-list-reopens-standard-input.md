# Bug 638: key list reopens standard input

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "clients".

## Symptom

`--key-list -` reads a partly read file again from its start, and so returns other keys' records,
and it refuses a socket.

## Cause

`-` was opened again as `/dev/stdin`, which rewinds a file and fails for a socket.

## Fix

`read_text_file` reads descriptor 0 for that path, for every option that takes a text file.

## Cost

None.

## Tests

- `tests/reproductions/clients/bug_638_key_list_reopens_standard_input.py`
