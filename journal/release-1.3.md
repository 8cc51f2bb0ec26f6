# Checks of release 1.3

All ran on one machine, on 0bd4856. Later commits change only documents.

| Check | Result |
|---|---|
| [The promises](promises-1.3.md) | Four of 153 are broken by open bugs. No history lost or repeated a record. |
| `tests/planted_bugs/run.sh` | All 14 are detected. Two patches first had to disable a new check of the product too, which failed the job before the checker could see a wrong output. |
| 100 chaos runs from seed 7000, half on MinIO | No violation in 669 jobs with 2,130 faults |
| `./run.sh` on a clean clone | Passes |
| The testers' scripts of bugs 1 to 121 | 144 of 161 pass unchanged, which covers 100 of the 111 bugs with a script. The others are below. |

`.ci/run` adds the sanitizers on a subset of the process tests, 5 s of each fuzzer, the samples of every stored format, and a night with each installed package.

| Bugs | Why the original script does not pass | Adapted copy |
|---|---|---|
| 40, 50, 51, 53 | It shows what remains of the bug. The `mmap` script of 50 cannot set its race up. | |
| 6, 39 | It waits for a PUT of the manifest, which is now a multipart upload. | Passes |
| 15 | The nightly command now waits for the late job. | Passes |
| 17, 87 | Its set-up expects status 0 after a missed night, which is now 4. | Passes |
| 42 | It deletes every log file, and its `submit` waits without a timeout. | Passes |
| 83 | It expects status 0 where a night's outputs were deleted and its input was not, which is now 4. | None was run |

## Leads that nobody followed

Model testers saw or read these, and wrote no script. They have no test.

- A resumed `sort` once left its work directory, and did not in hundreds of repeats.
- `verify --input` uses default options, and then fails, if one read of the input list is refused.
- A late check's `all_sorted` erases an earlier refusal of that night, and its alert.
- A night's repeat is refused after its input list has grown, as in 1.2.
- A final slash in an S3 `NIGHTLY_OUTPUT` refuses every night. A host that runs only the nightly service may have no home directory for its locks.
- A gateway's 412 or 416 for an excluded manifest may count as a change, and discard the ranges.
- A drain recomputes a failed job's maps from changed input, and reports no failure.
- A copy of a range that a prepared job has already mapped may skip the comparison with excluded ranges.
- The second read of the input may fail with `plan_impossible` if only smaller workers remain.
- Rebalancing 100,000 ranges on one worker of 16 MiB had not ended after 200 s.

The simulator does not model the permits that stop earlier publishers; only process tests check them.
