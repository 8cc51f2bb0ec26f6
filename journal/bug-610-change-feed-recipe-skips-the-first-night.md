# Bug 610: change feed recipe skips the first night

State: open

Class: wrong answer

Cause: Change feed

Known issue: The manual's recipe fails on its first use but still moves the tag `billed`, so those records are in no feed.

Found in release 2.0 by the model tester "user".

## Tests

- `tests/reproductions/user/bug_610_change_feed_recipe_skips_the_first_night.py`
