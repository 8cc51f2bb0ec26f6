# Bug 610: change feed recipe skips the first night

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "user".

## Symptom

The manual's recipe fails on its first use but still moves the tag `billed`, so those records are in no feed.

## Cause

The recipe lacked a first tag and `pipefail`, and moved the tag whatever had happened.

## Fix

It tags version 0 once, and joins its commands with `&&` under `pipefail`.

## Cost

None.

## Tests

- `tests/reproductions/user/bug_610_change_feed_recipe_skips_the_first_night.py`
