# Bug 231: a first night whose command recorded nothing is not sorted by later nights

State: fixed

Reported by the model that wrote `dataset sync`, and judged by a model tester.

## Symptom

The very first nightly command has an invalid option, or finds no coordinator, and exits with 2 or 3. The next night creates the dataset and exits with 0. It prints a notice of the earlier directory, and does not sort it.

## The two situations

| | History A | History B |
|---|---|---|
| Events | Night 1's command failed before it wrote anything. | The dataset was meant to start with night 2. Another system has billed night 1. |
| Input and root at night 2 | Both input directories, and no dataset | The same |
| Right result | Night 1 is sorted. | It is not. |

Sorting it bills B twice. Making it pending is safe, but the first command of a user with three years of input would exit with 4 and list a thousand nights, and would do so until they are expired. In A, the failed command has already said that its night is not sorted. Recording the night before the coordinator answers was rejected, since that created a log beneath an absent mount.

So a date before the first partition is sorted only if it is named, by its own nightly command or by `--partition`. See `test_night_before_the_first_is_sorted_only_if_it_is_named`.

## Independent review

A model reviewer started a dataset with night 2 beside an unsorted night 1, and ran night 3 and a plain `sync`. All exit with 0. `dataset status` shows only complete partitions and `read --strict` passes, so only the notice shows the gap.

The two histories cannot be told apart: no default gives both their right result. But a safe default exists, and its cost is overstated above. One `missed` entry for the nearest earlier night would do, whatever the number of earlier nights. History B would then need one `dataset acknowledge` or `expire` for the dataset's lifetime. Release 1.3 exited with 4 here.

Verdict: a trade-off, and no impossibility. The bug therefore stays open.

## Fix

The reviewer's default. The nearest earlier night that has files gets a `missed` entry, and a flag that keeps it from counting as the first partition. Sorting it moves the entry to the night before; an expiry or an acknowledgement ends the matter. This also covers a night that release 1.3 missed before its oldest remaining output. `test_nearest_night_before_the_first_is_missed_until_the_operator_decides` replaced the test above.
