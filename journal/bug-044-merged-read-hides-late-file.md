# Bug 44: a merged read hides the warning about a late file that no other output holds

State: fixed

Found by the model tester "clients" (find 10), on 2b3457f.

## Symptom

A month listed a grown file in `late_files`. Read alone, it warned. Read with any other output, it did not.

## Cause

Both readers dropped a late or omitted file if any output that was submitted no earlier had a source with its URL. That included the output itself, whose source was the file's earlier content. It also included a later night that reused the name (bug 141), and an earlier night after a clock step (bug 59).

## Fix

An equal URL counts only if the other job was meant to sort what the file's *owner* lacks. The owner is the output that omitted the file; for a late file of a merge, it is any output in its input. One of these must hold:

- the other output is the owner's late output or a merge of only those, or had the owner in `--exclude-sorted` and found its sources unchanged;
- the file's URL has the owner's date, below their common directory;
- the other output has the late file in its recorded version ([bug 141](bug-141-reused-url-hides-omitted-file.md)).

Outputs are compared by URL, or by name if they are in one directory, so they may be moved together. The other job must also be the later one, unless a merge lists the file and has no source with its URL. A clock step can thus keep a warning.

Rejected: comparing only versions, because a repaired file always has another one.

## Cost

A file without a date in its URL is still reported if an unrelated job sorted it, or if its late output is merged with other nights. No further reads.

## Tests

For both readers, in `tests/integration/test_merge_warnings.py`: `test_earlier_content_of_a_late_file_does_not_hide_its_warning` and `test_another_file_of_the_same_name_does_not_hide_a_warning`; 1.2 gave no warning. `test_repaired_file_is_not_reported_where_it_is_held` has the ordinary cases. The original script passes.
