#!/bin/bash
# Sorts one night's input on a cluster and verifies the output. For cron or Airflow; safe to repeat.
# Prints the job's final status as JSON. The exit status is that of rangesort, or 4 if the output
# is correct but lacks input files that arrived after the job listed its input.
set -euo pipefail

if (($# < 3)); then
  echo "usage: ${0##*/} COORDINATOR INPUT_URL OUTPUT_URL [SUBMIT_OPTION]..." >&2
  exit 2
fi
coordinator=$1
output_url=$3
submit_arguments=(submit --json --input "$2" --output "$output_url" "${@:4}")
max_attempt_count=${RANGESORT_NIGHTLY_ATTEMPTS:-30}
retry_delay_seconds=${RANGESORT_NIGHTLY_RETRY_SECONDS:-10}

# Repeats a command while its outcome is unknown, and prints the output of its last attempt.
run_with_retries() {
  local attempt exit_status output
  for ((attempt = 1; ; ++attempt)); do
    exit_status=0
    output=$(rangesort "$@" --coordinator "$coordinator") || exit_status=$?
    ((exit_status == 3 && attempt < max_attempt_count)) || break
    echo "$1: outcome unknown after attempt $attempt of $max_attempt_count; retrying" >&2
    sleep "$retry_delay_seconds"
  done
  printf '%s\n' "$output"
  return "$exit_status"
}

exit_status=0
job_status=$(run_with_retries "${submit_arguments[@]}") || exit_status=$?
printf '%s\n' "$job_status"
((exit_status == 0)) || exit "$exit_status"

run_with_retries verify "$output_url" >&2

if ! grep -Eq '"late_files": ?\[\]' <<<"$job_status"; then
  echo "output=$output_url lacks the files in late_files: sort both into a new output" >&2
  exit 4
fi
if ! grep -Eq '"input_warning": ?null' <<<"$job_status"; then
  echo "output=$output_url may lack input records: see input_warning" >&2
  exit 4
fi
