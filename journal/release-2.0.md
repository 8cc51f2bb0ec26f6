# Checks of release 2.0

A model that wrote none of the product's code ran these, on one machine. [tests-of-release-2.0.md](tests-of-release-2.0.md) has the promises.

## The testers' scripts

The 161 scripts of bugs 1 to 121 ran on aae19baf, built with clang, and again on the released source (d9d6b491), built with g++. The table is of the second run. [release-1.3.md](release-1.3.md) has their results on 1.3.

| Scripts | Result | Bugs |
|---|---|---|
| 126 | Pass unchanged | |
| 17 | Did not pass on 1.3 either. Those of 40, 50, 51 and 53 show a stated requirement, except one that cannot set its race up. | 6, 15, 17, 39, 40, 42, 50, 51, 53, 83, 87 |
| 12 | Use `--exclude-sorted`, which is removed | 11, 18, 28, 32, 33, 48, 62, 70, 84, 88, 107, 110 |
| 5 | Need another behaviour that the changelog removes: a shard without a version, a merge's late files, a drain that drops runs, the warning for a deleted file, a hidden description. An adapted copy of the last passes. | 4, 44, 82, 83, 104 |
| 1 | Its set-up waits for three failed maps, which now come only after the other map has ended. It passes if it waits for one. | 101 |

The only difference of the first run was the script of bug 72. It sorts into 20,000 ranges with a key of 256 bytes, and allows 48 MiB. The peak was 40.5 to 41.8 MiB on 1.3 (4 runs), 42.3 to 46.8 MiB with g++ (4 runs), and 44.8 to 49.5 MiB with clang (5 runs). Anonymous memory had grown by about 4.5 MiB, and the mapped program by 1 MiB, or 3 with clang. After [the fix](bug-072-worker-exceeds-memory.md), the second run measured 35.5 MiB.

## Bugs 80, 155 and 204

Their tests pass, and each was tried again without them.

| Bug | Trial | Result |
|---|---|---|
| 80 | `read` without address space for a thread's stack | Exit status 3, with the limits to raise |
| 155 | DuckDB 1.5.1 stalls for 8 s in a table of 1 GB, with `memory_limit='200MB'` | 163 MiB, against 1.3 GB before |
| 204 | `generate` is killed, and repeated | Its files equal those of an uninterrupted run. Another seed is refused. |

## Upgrades

For each of 1.0 to 1.3, that release's cluster and nightly script sorted two nights and a standalone output, on POSIX. Release 2.0 then took over the cluster's directory. It ran the commands of the four manuals before and after the adoption: status, reads by key, range, shard and from Python, verifications, merges, a preparation, a late file and a drain. All 44 steps had the expected exit status for each release, and the reads were byte-identical, also on the released source.

Only `--exclude-sorted` and an unpinned shard of an adopted night were refused, and both have an upgrade step. Of all options and variables in those manuals, only the seven options that the changelog names are gone.

The samples of 2.0 are `tests/formats/version-5*` and `outputs-2.0`. The sample of lines showed that the manifest's schema refused the empty key of an empty line. The state records the host's mount table, so its samples were made in a root with few mounts.

## Packages

On a clean clone of the released source, `./run.sh` and the README's commands for one machine pass. The unpacked Debian package sorted and verified a night outside the checkout. The Python package read it, installed from the package's archive and from a local git URL. PyPI was not reachable, so both used `--no-index --no-build-isolation`, without the extra `arrow`.

## Structure

- `src/input` depends on no dataset code, but holds more than listing and reading: `duplicate_files`, `held_files`, `renamed_files`, `earlier_outputs` and `late_outputs` apply the provenance rules of standalone outputs.
- Job identity is one table, with a test for unclassified fields. It is in `job_identity.cc`, beside `job_admission.cc`, which still compares the files themselves.
- 33 test files of one bug each were merged into the files of their promises. About a dozen more remain, because their fixtures or markers differ from those of that file.

## Simulator and planted bugs

The released source, built with g++, ran the unused seeds 770000001 to 770020000 twice. With `--preemptions`, which has churn, rack losses and run storage, none failed. In the default mode two failed, 770008258 and 770013294, and both fail on 09429b22 too. Each exceeds the budget for optional work by about 1 MB, or a quarter. They were not traced, and resemble [bug 118](bug-118-needless-slow-verdicts.md). No seed had a wrong output.

`tests/planted_bugs/run.sh` detected all its patches on 69ab7df2, which precedes the last changes of `src`. It then stopped at a rule of the dataset log that no unit test needed. Nine such rules had come with compactions, tags and source columns. `SnapshotTest` has their cases now, and fails without any one of the 32 rules. That was checked with one build in which a variable selects the removed rule.

A model that did not merge the 33 test files compared their syntax trees before and after. All 289 tests are unchanged, except that four carry their module's marker themselves.
