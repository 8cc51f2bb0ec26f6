# Review of the tests that the fixes of release 2.0's bugs changed

A model reviewer who wrote none of the fixes read every changed line of an existing test, and compared each script in `tests/reproductions` with its tester's original. Tests that are only new were not read, nor were the fixes of bugs 937 and above.

## What was run

| Check | Result |
|---|---|
| The scripts of the fixed bugs 501 to 899, with the program, package and units of release 2.0 | All 221 cases show their bug. For the scripts with changed steps or verdicts, the reported symptom is the bug's. Those marked `large` were not run. |
| The growth workload with a takeover (seed 10), on release 2.0 | It fails at `runs_spread`. |
| The planted bug `cancel_without_stop`, and the seven content rules of datasets | Each check passes without its patch, and fails with it. The other planted bugs were not run. |

## Weakened, and made strict again

| Test | Weakening | Now |
|---|---|---|
| The script of bug 537 | It accepted retracted records if `cat` exits with 1. | A pipeline gets them with status 0, so the bug is open again. |
| The script of bug 568 | It passed if the correction was never applied. | It runs the printed steps. No version between them may pass `--strict`, and the last must have both corrections. |
| `test_output_in_the_root_that_is_not_adopted_is_not_called_deleted` | It no longer required the cause in the message, which was not declared. | The message had lost the advice `dataset init --expired`. Both are back. |
| `test_shards_need_a_version_and_keep_it_during_a_correction` | The assertion that a late output moves no record was deleted. | It holds with `--shard-version`, as the upgrade step says. |
| `test_withdrawal_of_a_former_url_keeps_the_correction` | Its case of an undeclared rename was deleted. | It is back, with the step that such a correction needs. |
| `test_nightly_weeks.py` | No bad file was compressed with zstd, and no replacement had the size of its original. | Both occur again. |

## Narrower, and accepted

- In `test_nightly_weeks.py`, new files still differ in their record counts, and no file reverts to withdrawn content. Its oracle models neither report; `test_dataset_verdicts.py` and `test_dataset_corrections.py` have those cases.
- The job workload passes `:exact` for binary fields of `--unique`. That change followed a failing seed, and hid the false refusal that became bug 947. It is the documented option for such fields, and the oracle is the same.
- The growth workload runs three chosen seeds. Seed 2 passes, but spreads its runs after 19 to 48 s, and nobody has traced why.
- A correction of content with a copy waits for a step that takes two versions, where retraction took one. Bug 568 is thus fixed by a refusal.
- The only script of bug 593 is marked `large`. The default run has since got a test with gates.

The other reversals assert a new refusal and then the same records as before. Two had no upgrade step, and got one: a header-only partition no longer fixes the columns, and `--max-bad-files` no longer omits an object that is listed but not served.

## Remainders of fixed bugs

Thirteen entries said `State: fixed` and admitted a remaining loss or wrong answer. Those are now the open bugs 960 to 971; 960 to 966 were reproduced, and have expected failures. The fixes of bugs 628 and 933 left or caused 965 and 966, which release 2.0 did not have. The known issues of bugs 601 and 801 were too narrow, and are corrected.

Not listed as bugs: remainders that an upgrade step ends (633), that give an error (565, 668, 728), or that follow the documented meaning of the input (607, 609).

## Arguments that no fix exists

Each of these entries has a section "Independent review". No proposal there was built.

| Verdict | Bugs |
|---|---|
| It holds, and no fix is left | 640, 788, 791, 795 |
| It holds for its pair, but a part of the bug has a fix to try | 566, 577, 582, 583, 631, 785, 789, 790, 792, 793, 794, 796 |
| A fix may need no such distinction, or has other evidence | 556, 578, 786, 801, 830 |

## Later changes

Another model read the tests that were changed for bugs 914, 956, 965 and 981, and for the overlapping files of `replayed-batch`. It found each as strict as before, or stricter.

The chaos checker took every `state_restored` for a violation, and so failed when a random rollback had lost a confirmed cancellation and a worker revealed it. It now accepts that code only after such a cancellation. The reviewer found two gaps in the first version, which are closed and have tests: a refused `cancel` counted too, and the accepted failure hid later ones of the same job.

## A further review

An independent review found three changes that this page lacked. Each was confirmed in the code.

| Change | Effect | Now |
|---|---|---|
| The simulator's scenarios no longer count the client's pause during which the job succeeds (`client_pause_ms` in `run_scenario`). | Each time limit is up to 1.5 s looser. | Kept: [that pause](simulator-checks-after-a-shift-of-timing.md) is the model client's time. |
| Ten pinned seeds of bugs 672, 673 and 691 were removed, after they had stopped showing their bugs without a fix. | Several causes lost their test, and bug 691 its only one. | Bugs 672 and 673 have [scripted scenarios](deterministic-expected-failures.md), though not for every cause. Bug 691 has none. |
| `test_table_seeks.py` opened only pinned URLs, which one case with `shard` needs. | No seek was tested on a plain URL. | Only that case pins its URL. |
