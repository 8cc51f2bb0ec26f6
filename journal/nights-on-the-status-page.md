# Nights on the status page

Each fault that an operator had found in release 1.3 was tried again on the page of the dataset log.

| Fault | What remained | Change |
|---|---|---|
| A night with files but no output appears nowhere | The coordinator knew a dataset only from its jobs, so not one whose first night was refused, or whose jobs had left the history. A preparation is not in the log. A sync that reached no coordinator logged nothing. | The state lists the datasets of all submissions. The page adds rows for preparations. Such a sync records its files as `late` or `missed`. |
| A repaired night looks like one that lacks a file | The partition's row was right, but its job listed the omitted file for ever. | The page drops a job's lists once the log has its partition complete. |
| A refusal is gone after a restart | All of it. The log had the night as `missed`, but the page lacked the cause. | Refusals are records of the state log, and a row shows its pending entries' messages. |
| A later job hides an omitted file | The alert named only the newest incomplete night. | It names each, with its reason. |
| A night that failed its verification stays green | A sync recorded damage, but `verify` did not. A late file whose job had failed was "sorting" for ever. | `verify` reads the ranges that its problems name once more, and records the slice that fails, so that a sync can end the entry. "Sorting" needs a running job or a live lease. |
| Bad files give a run-on error, and fill a phone's screen | All of it | The error has the first cause and the other names. Alerts have a maximum height, and scroll. |
| Refusals beyond three are dropped | All of it | A count |
| A lost worker has an old address | A worker that rejoined a new leader at another address was not logged. | It is. |

An overdue night was an alert of Prometheus alone, and is now on the page too.

The error was first cut to its first file. `test_files_with_io_errors_are_left_out_only_by_exclusion` showed that callers rely on all names.

The test advances the clock with `RANGESORT_CLOCK_OFFSET`: `faketime` preloads a library, which a static program ignores, and time namespaces do not cover the real-time clock. Its screenshots showed one more fault. After 50 hours the seventh night's preparation had expired, and its row was gone.
