# Wrong results and needless failures of 1.1, and their tests

A test that was written after its fix may pass without that fix. So each of these ran with the binary,
the Python package and the nightly script of release 1.1 (91d73b9). Each fails there, and none for an
unknown option. `RANGESORT_BINARY` selects the binary. Tests marked *large* need `-m large`, and CI omits them.

## Wrong results

| Input | Test | On 1.1 |
|---|---|---|
| A mapped file is renamed over an unmapped one, and the listing fails | `test_mapped_file_that_moves_over_an_unmapped_one_is_never_sorted_twice` | Exit 0 with a broken link or an upload directory |
| A copy under another name | `test_copy_under_any_name_fails_the_job_unless_it_is_kept` | Exit 0 |
| The fifth file with one first record is rotated | `test_rotated_file_is_found_among_files_with_one_first_record` | Exit 0 |
| A log and its grown, renamed version in two outputs | `test_outputs_of_a_log_and_of_its_grown_and_renamed_version_are_not_merged` | The Python reader merges them |
| A second round of late files | `test_advice_for_late_files_is_right_in_every_round` | 100 records instead of 50 |
| A sorted file is withdrawn and replaced | `test_withdrawn_source_is_reported`, `test_replaced_file_gives_status_4_on_every_attempt` | The file is not named; the script exits with 2 |
| An object hides a prefix | `test_object_without_an_extension_among_data_files_may_hide_a_prefix` | Exit 0 |
| Short, space-padded ids in a bound | `test_short_leading_value_matches_either_padding_in_every_condition` | Records are missing |
| A role beside static keys | `test_both_readers_prefer_a_role_to_static_keys`, `test_chained_role_is_refused_beside_static_keys` | It signs with the static keys |
| An endpoint only in the config file | `test_both_readers_take_the_endpoint_from_the_config_file` | It tries to resolve Amazon's host name, so run this on 1.1 only without a network |
| A short header and a cut last line | `test_shifted_lines_and_carriage_returns_are_refused_with_their_cause` | Exit 0 |
| The byte 0xFF and the text `\xff` | `test_distinct_text_stays_distinct_in_batches_and_json_lines` | The backslash is not escaped |
| Concatenated zstd frames | `test_the_first_frame_does_not_speak_for_the_file`, `test_a_file_with_more_frames_than_it_states_repeats_no_map` | It counts 135,000 of 150,000 records; 10 starts of 8 maps |

## Needless failures

| Input | Test | On 1.1 |
|---|---|---|
| One FUSE mount for each process | `test_job_on_one_mount_for_each_process_repeats_nothing` | `output_lost` |
| A reused name with a constant first record; equal files of an idle depot | `test_reused_name_with_a_constant_first_record_is_a_new_source`, `test_equal_files_of_an_idle_depot_are_merged_on_request` | Refused, with no override |
| An empty directory in a glob; reserved names | `test_empty_directory_of_a_glob_and_tmp_within_a_name_are_accepted`, `test_include_overrides_a_name_or_a_signature_but_not_an_exclusion` | Refused, with no override |
| The only task blocks | `test_only_task_of_a_stage_gets_a_backup_on_an_idle_worker`, large | No end within 100 s |
| A query fails once | `test_failed_query_is_repeated_without_recomputing_runs` | 2 maps rerun |
| One of two scratch directories is full | `test_runs_avoid_a_full_scratch_directory_while_space_is_scarce` | A map fails with ENOSPC |
| 70 workers with little scratch | `test_input_is_divided_among_workers_whose_scratch_is_smaller_than_an_ordinary_run` | `scratch_exhausted` |
| The only healthy worker restarts | `test_job_waits_for_the_only_worker_with_a_working_disk`, large | `scratch_failed` |
| Only small workers remain | `test_job_is_planned_again_for_the_small_workers_that_remain` | No end within 100 s |
| A zstd window that only some workers can hold | `test_a_large_window_is_read_by_the_workers_that_can_hold_it` | `plan_impossible` |
| A frame with an incompressible start | `test_scratch_is_not_judged_by_an_incompressible_start` | `scratch_exhausted` |
| A drain without free scratch | `test_drain_without_free_scratch_tries_each_run_once`, large | 20 maps for 6 runs |
| Five jobs on tmpfs; 200,000 files on 8 threads | `test_memory_bound_holds_for_consecutive_jobs_on_tmpfs`; `test_memory_bound_holds_with_many_files_and_threads[200000]`, large | RSS 21 and 50 MiB above `--memory` |
| Long zstd windows; many submissions; many files | `test_files_with_long_zstd_windows_are_read_one_at_a_time`, `test_further_submissions_wait_and_an_abandoned_one_starts_no_job`, `test_memory_is_bounded_for_each_input_file` | 8 windows at once; 7 inspections; 1,082 bytes a file |
| Mapped runs; systemd's system call filter | `test_runs_are_not_mapped`, `test_worker_makes_only_the_system_calls_that_systemd_allows_a_service` | Runs are mapped; `mincore` |
| A crash in the commit, then lost files and changed input | `test_decided_commit_settles_after_its_files_and_its_input_are_lost` | `commit_unknown`; `cancel` is refused |
| No `statx`; direct writes give EINVAL | `test_job_succeeds_on_a_kernel_without_statx`; `FileWriterTest.RepeatsRefusedDirectWritesThroughThePageCache`, compiled with the sources of 1.1 | EINVAL |

## Limits

- 1.1 passed the test of many files and threads at its 40,000 files. The case of 200,000 was added for that reason.
- With one full scratch directory, 1.1 shows the cause but finishes the test's job.
- On tmpfs, 1.1 exceeds the test's 12 MiB, but not the documented 32.
- The test of the blocked task requires a backup, but no time bound, so that it does not depend on speed.
- No test mounts CIFS, which the test kernel lacks. A misaligned buffer stands in for its refusal of direct writes.
- A job with an earlier output as input still exceeds [1 KiB a file](coordinator-memory.md#each-command-with-500000-files).
