# Bug 302: valid records of two kinds are refused for a false period

State: continued

What release 2.0 left of it is [bug 722](bug-722-two-record-kinds-are-refused.md).

Seen by the model that wrote the codecs, and reproduced by a model tester.

## Symptom

A file has 3,000 random records of 100 bytes. In a random half of them, the bytes from offset 13 keep only their lowest bit. Three of 12 such files were refused, with periods of 3, 17 and 701 bytes. The error names the override, and nothing is published.

The bytes of one record are correlated, so the [framing test](framing-test.md) underestimates the variance of its match rates. With the variance of 64 shuffles of the records, 99% of these refusals end.

## Attempts

Each of four further conditions also misses wrong record sizes, which are wrong answers, so none was kept. A job is refused for any one file, so only a rate near 0 would help.

| A peak counts only if | Valid mixtures refused, of 3,000 | Finds lost: mixtures, of 730 to 760 | Other layouts |
|---|---|---|---|
| Today | 510 to 580 | | |
| It exceeds the nearest multiple by 30% of its height | 31 | 74 | 102 of 2,294 with constant fields |
| Rows of its length match better than the records, by 20% of its height | 49 | 197 | 562 of 766 whose fields change slowly |
| Half of it recurs in the next 48 KiB | 127 | 284 | None |
| It is 5 times the deviation of shuffled records | 6 | 281 | 675 of 1,891 ELF tables, and others |

## Test

`test_random_mixture_of_two_record_kinds_is_accepted` is an expected failure.
