# Bug 24: `?` and `[...]` match bytes

State: fixed

Found by the model tester "input" (find 3), on 2b3457f.

## Symptom

`depot-???.dat` left out `depot-KÖL.dat`, with exit status 0.

## Cause

`fnmatch` ran in the C locale.

## Fix

`matches_glob` compares code points, for `--input`, `--exclude`, `--include` and the globs of readers. An invalid byte is one character, as in the Python reader.

`fnmatch` under `uselocale` was rejected without a trial: the static program would depend on an installed locale for every pattern, and glibc also accepts a match of the bytes. Only named classes such as `[:upper:]` use `C.UTF-8`; without it they have their ASCII members. Collating symbols and equivalence classes, `[.a.]` and `[=a=]`, are no longer special.

## Cost

No further I/O. The time for each name was not measured; a large directory with many patterns would show it.

## Tests

In `tests/integration/test_input_patterns.py`: `test_wildcards_match_non_ascii_letters` got 100 of 150 records on 1.2. `GlobMatchingTest` also compares 200,000 ASCII cases with `fnmatch`. The original script passes.
