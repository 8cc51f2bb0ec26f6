# The ledger test, and expected failures that follow the journal

## The problem

Model testers found 81 bugs in the datasets of release 2.0, most of them with ordinary commands. The project's seeded months had passed, because their oracles repeated the product's rules. The manual listed 12 known issues, and left out 15 entries that the journal called requirements.

## The ledger

A model that wrote none of the dataset rules maintains `tests/ledger`. Its oracle knows each delivery, its intent, and what the operator has declared. It never reads the log. The operator in the test sees only `dataset status`, chooses the step whose outcome was intended, and runs it in a shell as printed.

The testers' version failed on 206 of 300 histories of release 2.0. The port adds S3, concurrent commands, partitions named by numbers and by words, and first nights from releases 1.3 and 2.0. A history costs about 8 CPU seconds.

While the rules were built, it found these faults in code that had passed its authors' tests:

| History | Effect |
|---|---|
| The coordinator is down, and an earlier night still has work | The new night's `--exclude` was not recorded, and a later sync sorted the file. |
| An undated input with `--identity-scope partition` gets a resend | Reads of the root were refused. |
| An undated input gets a resend of withdrawn content | The withdrawn records returned with status 0. |
| A new partition's name sorts before an adopted one | It stayed `missed`. |

Two failures were errors of the test. Its second series had the first one's key and input, which is now refused as an edited template. Its operator rebuilt a night without first removing a `latest` link that the refusal named.

It does not generate crashes, bad files, compressed input, or copies beyond the window of overlaps. The chaos runs and the reproduction scripts have those.

## The scripts

| Option | Fault |
|---|---|
| Rewrite 242 scripts as pytest functions | Hours of work before any fix could use them, and their controls would be lost |
| A table of bugs, scripts and states | Every fix edits one file, and the table can disagree with the journal. |
| **The bug's number in the script's name, and the state in its journal entry** | Chosen |

Each script runs in private network, mount and PID namespaces, so fixed ports, mounts and leftover processes cannot reach another test. Exit status 1 counts only with the script's own verdict as its last line, since a traceback has that status too.

All 262 cases took 2,700 s in sum on a loaded machine. Sixteen bugs have scripts that are marked `large`: those with a distributed MinIO, whose healing has no gate, and those that need a race, observe a starvation or measure a speed. Fault points or log lines replaced the sleeps and polling races of seven others.

Two gates were wrong guesses. `strace -P` matches only the first path of a `rename`, so the delay for bug 755 never happened. Blocking the cleanup for bug 817 hid the bug, because the coordinator has decided on the abort by then. Both showed as unexpected passes on release 2.0.
