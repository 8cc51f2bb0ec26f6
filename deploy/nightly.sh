#!/bin/bash
# Sorts one night's input on a cluster, then the late files of that night and of the preceding ones,
# and verifies each output. Safe to repeat. docs/nightly.md describes the exit statuses.
set -euo pipefail

readonly EXIT_USAGE=2 EXIT_UNKNOWN=3 EXIT_INCOMPLETE=4
# A further job is needed only if files arrive during the previous one, which may never stop.
readonly MAX_LATE_JOB_COUNT=3
readonly LATE_OUTPUT_PATTERN='-late-[0-9]+$'

exit_with_error() {
  echo "$2" >&2
  exit "$1"
}

usage="usage: ${0##*/} COORDINATOR INPUT_URL OUTPUT_URL [SUBMIT_OPTION]...
Sorts and verifies one night, and then its late files. Safe to repeat.
SUBMIT_OPTION is any option of 'rangesort submit', such as --config FILE or --prepare.
Exit status: 0 complete, 1 failed, 2 refused, 3 unknown, 4 published but incomplete.
The manual's nightly.md has recipes."
if [[ ${1-} == --help ]]; then
  echo "$usage"
  exit
fi
(($# >= 3)) || exit_with_error "$EXIT_USAGE" "$usage"
coordinator=$1
input_url=$2
output_url=${3%/}
submit_options=(--input "$input_url" "${@:4}")
max_attempt_count=${RANGESORT_NIGHTLY_ATTEMPTS:-30}
retry_delay_seconds=${RANGESORT_NIGHTLY_RETRY_SECONDS:-10}
verification=${RANGESORT_NIGHTLY_VERIFY:-output}
# Three days cover a file of Friday that is repaired on Monday.
window_days=${RANGESORT_NIGHTLY_WINDOW_DAYS:-3}
[[ $verification =~ ^(output|full|none)$ ]] ||
  exit_with_error "$EXIT_USAGE" "RANGESORT_NIGHTLY_VERIFY=$verification must be output, full or none"
[[ $window_days =~ ^(0|[1-9][0-9]*)$ ]] ||
  exit_with_error "$EXIT_USAGE" "RANGESORT_NIGHTLY_WINDOW_DAYS=$window_days must be a number of days"

# `verify` needs the options that say how to connect. A job for late files omits the options that
# describe the whole input.
verify_options=()
late_options=()
config_path=/dev/null
is_preparing=false
for ((index = 0; index < ${#submit_options[@]}; ++index)); do
  option=${submit_options[index]}
  case $option in
    --secret-file | --connect-timeout | --config | --expect-records)
      option+="=${submit_options[++index]-}" ;;
  esac
  case $option in
    --secret-file=* | --connect-timeout=*) verify_options+=("$option") ;;
    --config=*) verify_options+=("$option") config_path=${option#*=} ;;
    --expect-records=* | --allow-empty) continue ;;
    --exclude-sorted | --exclude-sorted=*) window_days=0 ;; # The caller chooses the exclusions.
    --prepare) is_preparing=true ;;
  esac
  late_options+=("$option")
done

# Other nights are those whose URLs differ only in the date. An input without that date may be
# cumulative, so its files are not excluded.
day=
[[ ! $output_url =~ .*([0-9]{4}-[0-9]{2}-[0-9]{2}) ]] || day=${BASH_REMATCH[1]}
if [[ -z $day || $input_url != *"$day"* ]] || ! date --date "$day" &>/dev/null; then
  window_days=0
fi

# Usage: shift_date DAY_OFFSET TEXT. Prints TEXT for the night that is DAY_OFFSET days later.
shift_date() {
  if (($1 == 0)); then
    printf '%s\n' "$2"
  else
    printf '%s\n' "${2//$day/$(date --utc --iso-8601 --date "$day $1 days")}"
  fi
}

# Messages about the files that an output lacks, which persist after a later output has sorted them.
readonly LACKING_FILES_PATTERN='^warning: ([0-9]+ more )?(omitted|late) file|'\
'^warning: output=.* lacks the records of (omitted|late)_files: |'\
'^  next step +(repair the omitted files|run rangesort-nightly again)'
hides_lacking_files=false

run_rangesort() {
  if $hides_lacking_files; then
    { rangesort "$@" 2>&1 >&3 | LC_ALL=C sed -uE "/$LACKING_FILES_PATTERN/d" >&2; } 3>&1
  else
    rangesort "$@"
  fi
}

# Runs `rangesort` until its outcome is known, and sets `reply` to its standard output.
run_with_retries() {
  local attempt exit_status
  for ((attempt = 1; ; ++attempt)); do
    exit_status=0
    reply=$(run_rangesort "$@") || exit_status=$?
    ((exit_status == EXIT_UNKNOWN && attempt < max_attempt_count)) || return "$exit_status"
    echo "$1: outcome unknown after attempt $attempt of $max_attempt_count; retrying" >&2
    sleep "$retry_delay_seconds"
  done
}

# Usage: has_member NAME JSON_VALUE_PREFIX. Quotes inside JSON strings are escaped, so cannot match.
has_member() {
  [[ $reply == *"\"$1\":$2"* ]]
}

has_elements() {
  has_member "$1" '[' && ! has_member "$1" '[]'
}

has_reason() {
  has_member reason "\"$1\""
}

# Usage: get_output_url DAY_OFFSET LATE_INDEX. Index 0 is the night's first output.
get_output_url() {
  if (($2 == 0)); then shift_date "$1" "$output_url"; else shift_date "$1" "$output_url-late-$2"; fi
}

# Usage: count_outputs DAY_OFFSET. Sets that night's entry of `output_counts`, once.
declare -A output_counts
count_outputs() {
  [[ ! -v output_counts[$1] ]] || return 0
  local count url exit_status reply
  for ((count = 0; ; ++count)); do
    url=$(get_output_url "$1" "$count")
    exit_status=0
    run_with_retries ranges --json "$url" 2>/dev/null || exit_status=$?
    ! has_reason no_manifest || break
    # An output that lacks a range file still has its sources, and must not prevent tonight's job.
    [[ $exit_status == 0 || $reply =~ /part-[0-9]+\.dat ]] ||
      exit_with_error "$exit_status" "output=$url cannot be inspected: $reply"
  done
  output_counts[$1]=$count
}

# Usage: submit_job DAY_OFFSET LATE_INDEX OPTION... Excludes the earlier outputs of that night, and
# all outputs of the nights around it: a file may be sent to the directories of two days.
submit_job() {
  local offset count index exclusions=()
  for ((offset = $1 - window_days; offset <= $1 + window_days; ++offset)); do
    count_outputs "$offset"
    count=$((offset == $1 ? $2 : ${output_counts[$offset]}))
    for ((index = 0; index < count; ++index)); do
      exclusions+=(--exclude-sorted "$(get_output_url "$offset" "$index")")
    done
  done
  if ((${#exclusions[@]} > 0)) && grep -Eqs '^\s*exclude[-_]sorted\s*=' "$config_path"; then
    exit_with_error "$EXIT_USAGE" \
      "config=$config_path: pass --exclude-sorted on the command line, which overrides the file"
  fi
  run_with_retries submit --json --coordinator "$coordinator" \
    --output "$(get_output_url "$1" "$2")" "${@:3}" "${exclusions[@]}"
}

final_status=0
report_incomplete() {
  echo "$1" >&2
  final_status=$EXIT_INCOMPLETE
}

# Usage: check_output URL. Requires: `reply` is the status of the job that published it.
check_output() {
  local options=("${verify_options[@]}")
  has_member input_warning null || report_incomplete "output=$1 may be incomplete: see input_warning"
  # The commit has compared the output's count and checksum with those of the input as it was read.
  # An input that has changed since then would make a correct output fail a full verification.
  if [[ $verification == output ]] || ! has_member input_warning null; then
    options+=(--output-only)
  fi
  [[ $verification != none ]] || return 0
  local reply
  run_with_retries verify "$1" --coordinator "$coordinator" "${options[@]}" ||
    exit_with_error "$?" "output=$1 is not verified. $reply"
  echo "$reply" >&2
}

# Usage: sort_late_files DAY_OFFSET. Sorts what that night's outputs lack into OUTPUT_URL-late-N.
sort_late_files() {
  local option options=() job_count index url
  for option in "${late_options[@]}"; do options+=("$(shift_date "$1" "$option")"); done
  for ((job_count = 0; job_count < MAX_LATE_JOB_COUNT; ++job_count)); do
    index=${output_counts[$1]}
    url=$(get_output_url "$1" "$index")
    echo "checking input=${options[1]} for late files" >&2
    if ! submit_job "$1" "$index" "${options[@]}" --allow-empty=false; then
      # The input of an earlier night may have been archived.
      if (($1 < 0)) && has_reason no_files; then
        echo "input=${options[1]} no longer exists" >&2
      elif ! has_reason all_sorted; then
        report_incomplete "input=${options[1]} differs from its outputs: see the error above"
      fi
      return
    fi
    output_counts[$1]=$((index + 1))
    check_output "$url"
    if ! has_elements late_files; then
      ! has_elements omitted_files || report_incomplete "output=$url lacks its omitted_files"
      return
    fi
  done
  report_incomplete "output=$url lacks its late_files, which keep arriving: repeat this command"
}

count_outputs 0
was_published=$((output_counts[0] > 0))
# The check for late files reports what the night's outputs lack now.
if ((was_published)) && [[ ! $output_url =~ $LATE_OUTPUT_PATTERN ]]; then hides_lacking_files=true; fi
exit_status=0
submit_job 0 0 "${submit_options[@]}" || exit_status=$?
printf '%s\n' "$reply"

if $is_preparing; then
  # Early in the day there is nothing to prepare.
  if has_reason no_files || has_reason all_sorted; then exit 0; fi
  exit "$exit_status"
fi

if has_reason input_changed; then
  report_incomplete "output=$output_url holds files that have since been changed or removed"
elif ((exit_status != 0)); then
  exit "$exit_status"
elif ! has_member state '"succeeded"'; then
  exit_with_error "$EXIT_USAGE" "output=$output_url is not published: omit --detach and --dry-run"
else
  ((was_published)) || output_counts[0]=1
  check_output "$output_url"
fi

hides_lacking_files=false
if [[ $output_url =~ $LATE_OUTPUT_PATTERN ]]; then
  # Only the command of the night's first output knows all its other outputs.
  if has_elements late_files || has_elements omitted_files; then
    report_incomplete "output=$output_url lacks files: run this command for ${output_url%-late-*}"
  fi
elif ((was_published)) || has_elements late_files; then
  sort_late_files 0
elif has_elements omitted_files; then
  report_incomplete "output=$output_url lacks its omitted_files: a later run sorts them once repaired"
fi

for ((day_offset = -window_days; day_offset < 0; ++day_offset)); do
  ((output_counts[$day_offset] == 0)) || sort_late_files "$day_offset"
done
((final_status != 0)) || echo "input=$input_url is complete: each file is in one of" \
  "output_count=${output_counts[0]} outputs, or is excluded, or repeats a sorted file" >&2
exit "$final_status"
