# Example Prometheus rules for one sort a night. They expect a scrape job named "rangesort" with
# every coordinator of one cluster as a target. See docs/monitoring.md.
groups:
  - name: rangesort
    rules:
      - alert: RangesortNoLeader
        expr: absent(rangesort_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator leads. Start one with the same --state; jobs resume by themselves.

      - alert: RangesortSeveralLeaders
        expr: count(rangesort_leader == 1) > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} coordinators lead. Check that all have the same --state and reach it."

      - alert: RangesortCoordinatorDown
        expr: up{job="rangesort"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Coordinator {{ $labels.instance }} is down, or rejects the scrape's token."

      - alert: RangesortStateLogBlocked
        expr: rangesort_state_log_blocked == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The leader cannot write to --state. Its log names the cause.

      - alert: RangesortJobFailed
        expr: rangesort_job_failed == 1
        labels: {severity: critical}
        annotations:
          summary: "Job {{ $labels.job_id }} failed. Fix the cause that status names and submit it again."

      - alert: RangesortSubmissionRefused
        expr: rangesort_refused_outputs > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The commands for {{ $value }} outputs were refused. The status page has the causes."

      - alert: RangesortDeadlineAtRisk
        expr: rangesort_job_deadline_at_risk == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Job {{ $labels.job_id }} is expected to miss its deadline. Add workers."

      - alert: RangesortJobBlocked
        expr: rangesort_job_blocked == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Job {{ $labels.job_id }} is blocked. See blocked_reason in its status."

      - alert: RangesortJobStalled
        expr: rangesort_job_running == 1 and changes(rangesort_job_progress_ratio[5m]) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Job {{ $labels.job_id }} makes no progress. See its events."

      # Before a first success the timestamp is 0, and the 26 hours start at the first scrape.
      - alert: RangesortNoRecentSuccess
        expr: >-
          time() - max(rangesort_last_success_timestamp_seconds) > 26 * 3600 and
          (max(rangesort_last_success_timestamp_seconds) > 0 or
           count(last_over_time(rangesort_build_info[7d] offset 26h)))
        labels: {severity: critical}
        annotations:
          summary: No job has succeeded for 26 hours. Check that the nightly job was submitted.

      - alert: RangesortDatasetUnreadable
        expr: rangesort_dataset_up == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The log of {{ $labels.dataset }} cannot be read. The status page has the cause."

      - alert: RangesortDatasetIncomplete
        expr: rangesort_dataset_incomplete_partitions > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} partitions of {{ $labels.dataset }} lack files. See `rangesort dataset status`."

      # Unlike the rule above, this also covers files that a slow or blocked job is sorting.
      - alert: RangesortFilesPending
        expr: rangesort_dataset_pending_files > 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.dataset }} has lacked files for 30 minutes. See `rangesort dataset status`."

      - alert: RangesortDatasetStale
        expr: >-
          time() - (rangesort_dataset_version_timestamp_seconds > 0)
          > rangesort_dataset_expected_interval_seconds + 2 * 3600
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.dataset }} gets no new version. Check that `dataset sync` runs."

      # Two hours allow for the change to daylight saving time, and for a longer job.
      - alert: RangesortPartitionOverdue
        expr: >-
          time() - (rangesort_dataset_last_partition_timestamp_seconds > 0)
          > rangesort_dataset_expected_interval_seconds + 2 * 3600
        labels: {severity: critical}
        annotations:
          summary: "The next partition of {{ $labels.dataset }} is overdue. Check the nightly command."

      - alert: RangesortLateFiles
        expr: rangesort_job_late_files > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} input files arrived too late for job {{ $labels.job_id }}. See late_files."

      # During the day, a bad file of a prepared job is usually an upload in progress.
      - alert: RangesortInputNeedsAttention
        expr: >-
          rangesort_job_omitted_files + rangesort_job_changed_files + rangesort_job_removed_sources > 0
          unless rangesort_job_prepared + rangesort_job_running > 0
        labels: {severity: warning}
        annotations:
          summary: "Job {{ $labels.job_id }} has {{ $value }} omitted, changed or removed files. See its status."

      # A job that was prepared at the start of a day is finished 25 hours later.
      - alert: RangesortPreparedJobNotFinished
        expr: rangesort_job_prepared == 1
        for: 26h
        labels: {severity: warning}
        annotations:
          summary: "Job {{ $labels.job_id }} is only prepared, and will expire. Submit it without --prepare."

      - alert: RangesortWorkersLost
        expr: sum(rangesort_workers{state=~"lost|suspect"}) > 0.1 * sum(rangesort_workers{state!="drained"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} workers, more than 10%, are lost or suspect."

      - alert: RangesortScratchLow
        expr: rangesort_scratch_min_free_bytes < 1e9
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A worker has less than 1 GB of scratch free, so its maps go to others.
