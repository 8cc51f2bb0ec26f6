# Bug 62: the nightly command refuses every night once the excluded nights total 1.4 million files

State: fixed

Found by the model reviewer "design" (D1), on 2b3457f.

## Symptom

After three nights of 460,000 files, a night of one file was refused.

## Cause

All outputs in `--exclude-sorted` shared the limit that keeps one input list readable, although their sources go into no list.

## Fix

Each excluded output has its own limit. Outputs in `--input` still share one.

## Cost

The coordinator's memory for a listing grows with all excluded sources, without a common bound.

## Tests

`test_excluded_outputs_do_not_share_the_limit_of_one_input_list` failed on 1.2 with exit status 2. It also checks that the same outputs are refused as `--input`. The reviewer's script passes.
