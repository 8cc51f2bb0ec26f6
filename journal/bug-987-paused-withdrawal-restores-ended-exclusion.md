# Bug 987: paused withdrawal restores an ended exclusion

State: fixed

Class: wrong answer

Found by a model tester of the fixes. Release 2.0 has it too.

## Symptom

A withdrawal or printed step that is paused while another command has `--end-exclusion` records the ended pattern again, so later files that match it are skipped with status 0.

## Cause

`make_recorded_target` in `sync/recorded_targets.cc` copies the partition's recorded request into the target when the command starts. Each later plan passes it to `merge_requests` as the command's own options, so `make_declaration` records its patterns again, whatever the log has by then.

## Fix

The target marks the exclusions that it has from the log, and each plan ends those that the log no longer has (`make_current_target`).

## Cost

None.

## Tests

- `tests/reproductions/dataset-leads/bug_987_paused_withdrawal_restores_ended_exclusion.py`
