# Bug 262: a second input directory replaces the files of the first

State: fixed

Found by a model tester.

## Symptom

Two depots each deliver their own `scans.dat`, and one equal `shared.dat`. The first depot is sorted. Its records are then lost, with exit status 0, in two cases.

1. A sync names only the second depot. That alone cannot be told from a copied input with a correction. But a later sync that names the first depot, alone or with the second, also exits with 0, although the dataset lacks its `scans.dat`.
2. The first depot's night is archived, and a sync names both depots.

## Cause

`find_relocated_files` in `src/sync/input_relocation.cc` takes one equal file as the proof of a move.

1. `cover_equivalent_files` in `partition_plan.cc` then clears `releases_aliases`, so `find_url_records` skips the first depot's file for good, also when its directory is no longer a former one.
2. `read_movable_rows` takes any unlisted row as movable, whether or not the command still names its input.

## Proposed fix

1. In a directory that the command names, a listed file whose source was replaced through another URL is pending as `changed`.
2. A row is movable only if no input template of the command yields its directory. The matched URLs do not suffice, because an archived directory matches nothing.

Requiring most of the common names to be equal, and making the rest pending otherwise, would also prevent the first retraction.

Requiring a former directory in `read_movable_rows` was tried, and changed nothing: an archived directory counts as former.

Bugs 260 to 263 have one cause. `input_relocation.cc` infers a move from equal files, which is the kind of inference that the log replaced, and each of its repairs has brought new finds. The rule should change: a partition's directory moves only by a logged declaration, and without one, a file in a new directory that has a recorded relative path and other content is pending.

## Fix

No move is inferred. The second directory's file is pending until one of the two declarations. See [moved inputs](moved-inputs.md), which replaced the proposal.

## Tests

In `tests/datasets/test_dataset_moved_input.py`: `test_other_content_in_a_new_directory_is_pending_until_the_printed_declaration`.
