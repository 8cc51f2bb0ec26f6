# Bug 44: a merged read hides the warning about a late file that no other output holds

State: fixed

Found by the model tester "clients" (find 10), on 2b3457f.

## Symptom

A month listed a grown file in `late_files`. Read alone, it warned. Read with any other output, it did not.

## Cause

Both readers dropped a late or omitted file if any output that was submitted no earlier had a source with its URL. That included the output itself, whose source was the file's earlier content. It also included a later night that reused the name (bug 141), and an earlier night after a clock step (bug 59).

## Fix

An equal URL counts only in another output whose job was meant to sort what this one lacks:

- it is named as this output's late output, or had it in `--exclude-sorted`; for a merge, the same holds for the outputs in its input;
- or it named that very file in `--input`.

Outputs are compared by name, so they may be moved. The submit time is still required, but no longer suffices. A clock step can thus keep a warning. To hide one, the earlier job must also have named the same URL as a file, or excluded an output of the later one's name.

Rejected: comparing versions, because a repaired file always has another one.

## Cost

A late file that an unrelated job sorted, by naming its directory without `--exclude-sorted`, is still reported. No further reads.

## Tests

For both readers, in `tests/integration/test_merge_warnings.py`: `test_earlier_content_of_a_late_file_does_not_hide_its_warning` and `test_another_file_of_the_same_name_does_not_hide_a_warning`; 1.2 gave no warning. `test_repaired_file_is_not_reported_where_it_is_held` has the ordinary cases. The original script passes.
