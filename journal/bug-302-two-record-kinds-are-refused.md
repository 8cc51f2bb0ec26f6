# Bug 302: valid records of two kinds are refused for a false period

State: open

Known issue: A valid file that mixes random records with nearly constant ones can be refused for a `period_bytes` that it lacks; pass `--record-terminator none`.

Seen by the model that wrote the codecs, and reproduced by a model tester.

## Symptom

A file has 3,000 random records of 100 bytes. In a random half of them, the bytes from offset 13 keep only their lowest bit. Three of 12 such files were refused, with periods of 3, 17 and 701 bytes. The error names the override, and nothing is published.

The bytes of one record are correlated, so the [framing test](framing-test.md) probably underestimates the variance of its match rates. That was not confirmed.

## Test

`test_random_mixture_of_two_record_kinds_is_accepted` is an expected failure.
