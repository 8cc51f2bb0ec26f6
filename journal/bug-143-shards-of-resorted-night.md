# Bug 143: shards of one URL mix two outputs if the night is sorted again

State: continued

What release 2.0 left of it is [bug 614](bug-614-shards-of-plain-url-mix-two-outputs.md).

Found by the model tester "connectors" (find 3), on 2b3457f.

## Symptom

Shards 0 and 1 read a night, which was then sorted again. Shards 2 and 3 read the new output. All exited 0, and 1,950 of 20,000 unchanged records were in none.

## Cause

Each shard opens the URL itself, and no reader could require a particular output.

## Fix

`URL#job_id=JOB_ID` opens only that job's output, in both readers. `read --list-outputs` and `SortedOutput.pinned_urls` give such URLs. Every recipe whose shards are separate processes uses them: the shell's, `examples/total_scans.py` and Spark's.

## What has no fix

Take two histories. In the first, shard 0 reads output A, which is then replaced by B, and shard 1 runs. In the second, nobody reads A, it is replaced by B, and shards 0 and 1 run. Readers write nothing and need no cluster, so shard 1 sees equal storage, arguments and environment in both. It must therefore act alike:

- If it fails, so does the second history, which is the manual's procedure for sorting a night again. Refusing `--shard` with any plain URL is this choice, and breaks every existing billing script.
- If it succeeds, its records must complement shard 0 of both A and B. Its boundary then cannot depend on the data, which gives one shard everything if ids share a prefix ([bug 4](bug-004-shards-of-changing-outputs.md)). Even so, the union would have A's records below that boundary, and lack those that the night was sorted again for.

So the shards need a common value, which the pinned URL is.

## Cost

The example opens its outputs once more. An output's name must not end with `#job_id=` and eight or more hex digits.

## Tests

`test_shard_of_pinned_url_fails_once_the_night_is_sorted_again` in `tests/integration/test_read_shards.py`; 1.2 has no such URLs. `test_shards_of_plain_url_do_not_mix_two_outputs` is an expected failure, and the original script, which uses a plain URL, still fails. The changed Spark recipe was not run on Spark.

## The requirement

A dataset refuses `--shard` without `--as-of` or pinned URLs, and pinned shards now succeed during a correction (`test_shards_need_a_version_and_keep_it_during_a_correction`). The Python package refuses the same arguments. Only the plain URL of a standalone output keeps the two histories above. The manual states the requirement under "Read in parallel"; the declaration is the pinned URL (`test_shard_of_pinned_url_fails_once_the_night_is_sorted_again`).

## Independent review

A model reviewer that wrote none of the above tried to find a safe default.

- **Python: refuted.** Two processes that each opened a root read shards of two versions, and so did two that each called `find_outputs`. A glob of standalone outputs, which the package newly accepts, had the same defect. One object cannot know that it is the only one, so all three now raise `ValueError` unless they have `as_of` or pinned URLs (`test_shard_needs_a_version_that_all_processes_share`). The price: code that reads every shard of a dataset from one object must reopen its `pinned_urls`.
- **Refusing only an output that replaced another.** Nothing records that: `sort` keeps no state, and `rm -r` and `mv` leave no trace beside the output.
- **Refusing only a young output.** Shards and their retries have no time limit, and the documented order is to read right after the commit.
- **Refusing every plain URL** gives no wrong answer, but fails the second history, and with it the first example of the README and every script for outputs that are never replaced.

Verdict, which a second model reviewer shares: for standalone outputs the requirement stands, but it rests on compatibility, not on the lack of a default. Nights, which are the outputs that get corrected, are in datasets and are safe by default.
