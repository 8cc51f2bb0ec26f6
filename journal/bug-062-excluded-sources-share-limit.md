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

## At the limit

Four nightly commands ran with 1,380,000 files of 200 bytes for each night, on tmpfs, with four workers and a build from just before 6c00ffa. Each exited with status 0, and its output had 2,760,000 records. The machine was overloaded, so the times are upper bounds.

| Night | Excluded sources | Coordinator's peak memory | Duration |
|---|---|---|---|
| 1 | 0 | 0.85 GiB | 2 min |
| 2 | 1.38 million | 1.53 GiB | 8 min |
| 3 | 2.76 million | 2.27 GiB | 19 min |
| 4 | 4.14 million | 3.18 GiB | 28 min |

That is within the manual's 1 KiB for each file and 3 KiB for each excluded source. No worker exceeded 211 MiB, of a limit of 288 MiB. Around each commit the coordinator did not answer for several seconds at a time, so its workers reconnected; no task was repeated in the third night, whose report was read. A standby would probably have taken over during those stalls, which was not tried.
