#!/bin/bash
# Sorts one night's input on a cluster and verifies the output. For cron or Airflow; safe to repeat.
# Prints the job's final status as JSON. The exit status is that of rangesort, or 4 if the output
# is correct but lacks input that arrived or changed after the job listed it.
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
verification=${RANGESORT_NIGHTLY_VERIFY:-output}
if [[ ! $verification =~ ^(output|full|none)$ ]]; then
  echo "RANGESORT_NIGHTLY_VERIFY=$verification must be output, full or none" >&2
  exit 2
fi

# `verify` needs the options of `submit` that say how to connect.
verify_arguments=(verify "$output_url")
for ((index = 4; index <= $#; ++index)); do
  case ${!index} in
    --secret-file | --connect-timeout | --config) verify_arguments+=("${@:index:2}") ;;
    --secret-file=* | --connect-timeout=* | --config=*) verify_arguments+=("${!index}") ;;
  esac
done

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

# Usage: has_status_member NAME JSON_VALUE. Quotes inside JSON strings are escaped, so cannot match.
has_status_member() {
  [[ $job_status == *"\"$1\":$2"* ]]
}

if ! has_status_member state '"succeeded"'; then
  echo "output=$output_url is not published: omit --detach and --dry-run" >&2
  exit 2
fi

# The commit has compared the output's count and checksum with those of the input as it was read.
# An input that has changed since then would make a correct output fail a full verification.
if [[ $verification == output ]] || ! has_status_member input_warning null; then
  verify_arguments+=(--output-only)
fi
[[ $verification == none ]] || run_with_retries "${verify_arguments[@]}" >&2

if ! has_status_member input_warning null; then
  echo "output=$output_url may lack input records: see input_warning" >&2
  exit 4
fi
if ! has_status_member late_files '[]'; then
  echo "output=$output_url lacks the files in late_files: repeat this command with a new" \
    "OUTPUT_URL and add --exclude-sorted $output_url" >&2
  exit 4
fi
