# Bug 4: shards of a night's glob lose or repeat records when a late output appears

State: fixed

Found by the model tester "clients" (find 1), on 2b3457f.

## Symptom

Shards 0 to 3 of `read 'sorted/2027-03-01*' --shard I/8` ran before `-late-1` was published, and shards 4 to 7 after it. All exited 0. Of 100,000 punctual records, 2,500 were in no shard, or in two.

## Cause

Each process expands the glob itself, and derived the boundaries from the record count of all matches. Nothing tells a shard what the others have read.

## Fix

1. `read --shard` refuses a glob that matches several outputs. Shards that succeed with a glob have therefore read one output. `read --list-outputs` and Python's `find_outputs` expand a glob once, on S3 too, and the recipes pass that list to every shard.
2. In both readers, outputs named `*-late-N` do not count towards the boundaries. This protects programs that expand the glob in each process, with the shell or with `glob.glob` as the manual of 1.2 showed, which no reader can detect. A punctual record is then in exactly one shard, and a late one in at most one.

Rejected:

- Only the second rule. Half of the late file would be billed without a message, and a new night in a month's glob would still move the boundaries.
- Boundaries from the oldest output alone. If parcel ids grow with time, the last shard of a month gets 30 of 31 nights.
- Boundaries that ignore the data, such as equal parts of the key space. Parcel ids share long prefixes, so one shard would get everything.
- Refusing only a recently committed match. A shard can be retried at any later time.

The model tester "readers" (find 8) showed that a late output that is a symbolic link counted under its target's name. Either name now makes it late.

The model tester "clients5" (find 14, on 46b7c4b) showed that an empty first output put all late records into shard 0. If every first output is empty, the oldest late output with records now decides; it has no earlier record to move. The case `empty` of `test_late_output_moves_no_record_to_another_shard` had empty shards before. Its script passes.

## Cost

A script that shards a glob of several outputs must expand it first. Shards are uneven if a late output is large and has other keys than its night. With a late output, each boundary costs one more search in each output. No format changes.

## Tests

In `tests/integration/test_read_globs.py`, for both readers: `test_late_output_moves_no_record_to_another_shard` (on 1.2, records changed their shard) and `test_shard_of_glob_fails_once_another_output_matches` (on 1.2, exit 0). The original script passes.

`test_late_output_that_is_a_symbolic_link_moves_no_record` in `test_read_shards.py` failed before that change. Its script passes.
