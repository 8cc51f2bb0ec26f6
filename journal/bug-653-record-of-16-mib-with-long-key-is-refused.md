# Bug 653: record of 16 MiB with long key is refused

State: open

Class: broken promise

Cause: Size limit of text records

Known issue: With 256 MiB for each thread, a record of 14 to 16 MiB is refused if its long field is in the key, with the advice to use that very setting.

Found in release 2.0 by the model testers "limits" and "datapath".

## Tests

- `tests/reproductions/limits/bug_653_record_of_16_mib_with_long_key_is_refused.py`
- `tests/reproductions/datapath/bug_653_record_with_long_key_is_refused_at_stated_memory.py`
