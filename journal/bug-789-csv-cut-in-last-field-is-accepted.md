# Bug 789: CSV cut in last field is accepted

State: open

Class: wrong answer

Cause: Truncated files

Known issue: A CSV file that is cut inside its last field is sorted with a wrong value and status 0.

Found in release 2.0 by the model tester "user".

## Why it is open

RFC 4180 lets the last record lack its terminator, and many producers write such files. A file that ends
with `...,11` because it was cut has the bytes of a complete one whose last amount is 11. Refusing every
unterminated file would refuse those producers. Refusing one whose neighbours are terminated would refuse
one depot among others, every night. A checksum file or compression tells them apart.

## Independent review

It holds for one file, unless the cut is inside quotes. `--expect-records` does not help, since the count is unchanged; the text above is corrected. Left to try: a dataset reports an unterminated file if the earlier deliveries under that name were all terminated.

## Later attempt

Comparing with earlier deliveries was examined and not built. Digests do not record whether the last terminator was present, so no stored source could be compared. A depot that changes its exporter and one whose upload was cut still give the same two files, and a standalone job has no earlier delivery.

## Tests

- `tests/reproductions/user/bug_789_csv_cut_in_last_field_is_accepted.py`
