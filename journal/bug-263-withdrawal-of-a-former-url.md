# Bug 263: the withdrawal of a moved and corrected file's former URL removes nothing

State: fixed

Found by a model tester.

## Symptom

The command prints `notice: the dataset has no records of these files`. Without the correction, the former URL withdraws the file.

## Cause

`match_partition_sources` in `src/sync/withdrawal.cc` takes the last row of the exact URL. That is the replaced source, and nothing links it to its successor under the new URL.

## Proposed fix

Refuse a URL whose last source was replaced through another URL, with exit status 2 and that URL in the message.

## Fix

`withdraw` refuses a URL whose content was corrected under another URL, and names that URL. This covers a renamed file too. See [moved inputs](moved-inputs.md), which replaced the proposal.

## Tests

In `tests/datasets/test_dataset_moved_input.py`: `test_withdrawal_of_a_former_url_keeps_the_correction`.
