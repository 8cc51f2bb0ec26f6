# Bug 721: random small file is refused for a period

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "limits".

## Symptom

About two in a million files of 16 to 20 random records were refused for a period.

## Cause

The threshold was eight standard deviations of a normal distribution. With about five expected matches, the count has a far longer tail.

## Fix

The threshold has the Cornish-Fisher term for that skew, 10.5 more matches. For 16 records of 100 bytes, a false peak then has a calculated probability below 10^-11 for each file. From 5 KiB of random bytes on, the fixed minimum rate is the larger threshold, as before.

## Cost

A wrong size may be missed in a file of a few KiB whose only structure is one constant byte.

## Tests

The script.
