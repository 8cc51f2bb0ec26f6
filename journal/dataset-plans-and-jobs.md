# What a job may do beyond its plan

## The problem

A sync plans, logs a `begin`, and submits a job that lists the input again and may outlive the command. Bugs 985, 986, 989 and 995 each relied on the command being alive, or on the input and the log being unchanged between those steps.

## Files that the plan has not seen

| Option | Result |
|---|---|
| Give the claim each check of the plan | One more case for each check. The claim has neither the complete listing nor the command's templates. Not built. |
| Hide unplanned files from the job's listing | Saves reading them, but the commit then cannot report them, so `--strict` passes if the command has ended. Not built. |
| Let the claim yield an input that a later night has taken | A file that has left the input meanwhile would be in neither night. Not built. |
| The claim adds only the URLs that the plan has made `late` | Fails for a reused name, whose next delivery has a planned URL. |
| It adds only the planned versions (chosen) | Uses the existing entries and the existing verdict `late`. A correction keeps its approval by content, so a `touch` does not fail its rebuild. |

A first output still takes every file, since it has no recorded file to conflict with, and a million entries would be too many. All 1,257 tests of `tests/datasets` passed unchanged with the chosen rule.

## Gaps

Recording them in the commit would be exact, but the coordinator would need the templates, and a second format for them. They are now recorded between the `begin` and the submission: a command that dies before that has no job, and whichever continues the transaction passes the same point. The guard against mistyped dates remains, since only a date with files, or one that is declared empty, begins.

## Declarations beside an open transaction

| Option | Result |
|---|---|
| Allow the `options` change | Release 2.0 could no longer read the log. |
| Abort the transaction | Ends a healthy job of many hours for a new pattern. |
| Abort it only if its lease has expired | A killed coordinator leaves a lease of 10 minutes, which is the usual case. |
| A new member of a `pending` change (chosen) | Changes no job. The existing comparison of a plan with the open transaction does the rest. |

These were rejected by reasoning; only the last was built.

## The simulator's model

Its sync now plans `late` entries. A seed then showed a flaw of the model, not of the command: it took a job that added nothing for the end of the work, although a continued job keeps its earlier files. The command plans again after each job, and the model now needs a second such job.
