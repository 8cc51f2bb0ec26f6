# Bug 107: `verify --input` fails correct outputs

State: fixed

Found by the model tester "clients" (find 5), on 2b3457f.

## Symptom

Exit status 1 for an archived input with a skipped duplicate or an omitted file, and for every late output.

## Cause

Skipped and omitted files were recognized by their old URLs. The verifier's listing had no output URL, so a late output excluded its own files.

## Fix

Duplicates are found by content (bug 19). An omitted file has no digest, so it is found by its path below the input URL at the same index. The listing has the output's URL.

## Cost

None beyond that of bug 19. An archive with another layout still needs its omitted files left out of `--input`.

## Tests

Five cases of `test_verify_named_input.py` failed on 1.2 with exit status 1: archived input with a duplicate, with a duplicate of an inherited source, with an omitted file (directory and glob), and late outputs. The tester's script passes.
