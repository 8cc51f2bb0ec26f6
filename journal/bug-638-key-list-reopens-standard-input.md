# Bug 638: key list reopens standard input

State: open

Class: wrong answer

Cause: Arguments and settings

Known issue: `--key-list -` reads a partly read file again from its start, and so returns other keys' records, and it refuses a socket.

Found in release 2.0 by the model tester "clients".

## Tests

- `tests/reproductions/clients/bug_638_key_list_reopens_standard_input.py`
