# Bug 799: acknowledged copy blocks small correction

State: open

Class: wrong answer

Cause: Acknowledgements and pending files

Known issue: An acknowledged cut copy blocks a small correction of its original, and the advised `--allow-overlap` sorts both with status 0.

Found in release 2.0 by the model tester "ledger-finds".

## Tests

- `tests/reproductions/ledger-finds/bug_799_acknowledged_copy_blocks_small_correction.py`
