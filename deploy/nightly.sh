#!/bin/bash
# Sorts one night's input on a cluster, then the late files of that night and of the nights around
# it, and verifies each output. Safe to repeat. docs/nightly.md describes the exit statuses.
#
# Exit status 0 means that each file of each night in the window is in exactly one output. So every
# night is checked whatever the result of another, and the command returns the worst status.
set -euo pipefail
shopt -s extglob

readonly EXIT_FAILURE=1 EXIT_USAGE=2 EXIT_UNKNOWN=3 EXIT_INCOMPLETE=4
# A further job is needed only if files arrive during the previous one, which may never stop.
readonly MAX_LATE_JOB_COUNT=3
# A deletion in name order removes -late-9 last, unless there are 90 late outputs.
readonly MAX_LATE_GAP_SIZE=9
readonly LATE_OUTPUT_PATTERN='-late-[0-9]+$'

exit_with_error() {
  echo "$2" >&2
  exit "$1"
}

usage="usage: ${0##*/} COORDINATOR INPUT_URL OUTPUT_URL [SUBMIT_OPTION]...
Sorts and verifies one night, and then its late files. Safe to repeat.
SUBMIT_OPTION is any option of 'rangesort submit', such as --config FILE or --prepare.
Exit status: 0 complete, 1 failed, 2 refused, 3 unknown, 4 a night is incomplete.
The manual's nightly.md has recipes."
if [[ ${1-} == --help ]]; then
  echo "$usage"
  exit
fi
(($# >= 3)) || exit_with_error "$EXIT_USAGE" "$usage"
coordinator=$1
input_url=$2
output_url=${3%%+(/|/.)}
submit_options=(--input "$input_url" "${@:4}")
max_attempt_count=${RANGESORT_NIGHTLY_ATTEMPTS:-30}
retry_delay_seconds=${RANGESORT_NIGHTLY_RETRY_SECONDS:-10}
verification=${RANGESORT_NIGHTLY_VERIFY:-output}
# Three days cover a file of Friday that is repaired on Monday.
window_days=${RANGESORT_NIGHTLY_WINDOW_DAYS:-3}
[[ ! $output_url =~ (^|/)\.\.?$ ]] ||
  exit_with_error "$EXIT_USAGE" "OUTPUT_URL=$3 must end with the output's name"
[[ $verification =~ ^(output|full|none)$ ]] ||
  exit_with_error "$EXIT_USAGE" "RANGESORT_NIGHTLY_VERIFY=$verification must be output, full or none"
[[ $window_days =~ ^(0|[1-9][0-9]*)$ ]] ||
  exit_with_error "$EXIT_USAGE" "RANGESORT_NIGHTLY_WINDOW_DAYS=$window_days must be a number of days"

# The other commands need the options that say how to connect. The jobs after the night's first one
# get `late_options`, which describe no particular input, and select from the other two lists.
client_options=(--coordinator "$coordinator")
late_options=()
input_options=()
name_options=()
expected_count=
timeout=
config_path=/dev/null
duplicate_policy=
is_preparing=false
excludes_outputs=false
copy_paths=()
trap '((${#copy_paths[@]} == 0)) || rm -f "${copy_paths[@]}"' EXIT
for ((index = 0; index < ${#submit_options[@]}; ++index)); do
  option=${submit_options[index]}
  case $option in
    --secret-file | --connect-timeout | --config | --timeout | --duplicate-files | --expect-records | \
      --input | --input-list | --exclude | --include)
      option+="=${submit_options[++index]-}" ;;
    # Such as the second URL of one --input.
    [!-]*) [[ ! ${previous_option-} =~ ^--(input|exclude|include)= ]] || option=${BASH_REMATCH[0]}$option ;;
  esac
  previous_option=$option
  # Several commands read these files, but only one could read a pipe.
  if [[ $option =~ ^--(config|input-list)=(.+) && -p ${BASH_REMATCH[2]} ]]; then
    copy_paths+=("$(mktemp)")
    cat "${BASH_REMATCH[2]}" >"${copy_paths[-1]}"
    submit_options[index]=${submit_options[index]%"${BASH_REMATCH[2]}"}${copy_paths[-1]}
    option=--${BASH_REMATCH[1]}=${copy_paths[-1]}
  fi
  case $option in
    --secret-file=* | --connect-timeout=*) client_options+=("$option") ;;&
    --config=*) client_options+=("$option") config_path=${option#*=} ;;&
    --timeout=*) timeout=${option#*=} ;;&
    --duplicate-files=*) duplicate_policy=${option#*=} ;;&
    --exclude-sorted | --exclude-sorted=*) excludes_outputs=true ;;&
    --prepare) is_preparing=true ;;
    --input=* | --input-list=*) input_options+=("$option") ;;
    --exclude=* | --include=*) name_options+=("$option") ;;
    --expect-records=*) expected_count=${option#*=} ;;
    --allow-empty) ;;
    *) late_options+=("$option") ;;
  esac
done
late_options+=(--expect-records=any)

# Usage: get_config_word KEY_PATTERN. Prints the start of that key's value, without quotes and `_`.
get_config_word() {
  LC_ALL=C sed -nE "s/^(\xef\xbb\xbf)?\s*[\"']?$1[\"']?\s*=\s*[\"'+]*([[:alnum:]_.]+|.).*/\2/p" \
    "${config_path/#\~/${HOME-}}" 2>/dev/null | tr -d _ || true
}
duplicate_policy=${duplicate_policy:-$(get_config_word 'duplicate[-_]files')}
expected_count=${expected_count:-$(get_config_word 'expect[-_]records')}
timeout=${timeout:-$(get_config_word timeout)}
config_exclusions=$(get_config_word 'exclude[-_]sorted')

# Other nights are those whose URLs differ only in the date. An input without that date may be
# cumulative, so its files are not excluded. Dates are in UTC, in which each has a midnight.
day=
has_other_nights=true
has_shared_input=false
[[ ! $output_url =~ .*([0-9]{4}-[0-9]{2}-[0-9]{2}) ]] || day=${BASH_REMATCH[1]}
if [[ -z $day || $input_url != *"$day"* ]] || ! date --utc --date "$day" &>/dev/null; then
  has_other_nights=false
elif ((window_days > 0)); then
  # Any night of the series may have sorted a file of a list, or of an undated input.
  for option in "${input_options[@]}"; do
    [[ $option == --input=*"$day"* ]] || has_shared_input=true
  done
  [[ -z $(get_config_word 'input[-_]list') ]] || has_shared_input=true
fi
[[ ! $output_url =~ $LATE_OUTPUT_PATTERN ]] || has_other_nights=false
neighbour_days=0
if $has_other_nights && $has_shared_input && $excludes_outputs; then neighbour_days=$window_days; fi
if ! $has_other_nights || $excludes_outputs; then window_days=0; fi

# Usage: shift_date DAY_OFFSET TEXT [unpadded]. Prints TEXT for the night that is DAY_OFFSET days
# later. In a TEXT with the date, directories such as 2027, 2027-03, 2027/03/01 or year=2027/month=3
# follow it. They get leading zeros unless TEXT lacks one, or the third argument is given. With the
# DAY_OFFSET `any`, they become glob patterns.
is_day_directory_constant=false
shift_date() {
  if [[ $1 == 0 || $2 != *"$day"* ]]; then
    printf '%s\n' "$2"
    return
  fi
  local date start='(^|[/=])' end='(/|$)' separator='([-_.]?|/|/[a-z]+=)'
  local year=${day:0:4} month=$((10#${day:5:2})) month_day=$((10#${day:8}))
  local new_year='[0-9][0-9][0-9][0-9]' new_month='[0-9]*' new_day='[0-9]*'
  date="$new_year-[0-9][0-9]-[0-9][0-9]"
  if [[ $1 != any ]]; then
    date=$(date --utc --iso-8601 --date "$day $1 days")
    new_year=${date:0:4} new_month=${date:5:2} new_day=${date:8}
  fi
  if [[ -n ${3-} ]] || { ((month < 10)) && [[ $2 =~ $start$year$separator$month$end ]]; } ||
    { ((month_day < 10)) && [[ $2 =~ $start$year${separator}0?$month$separator$month_day$end ]]; }; then
    new_month=${new_month#0} new_day=${new_day#0}
  fi
  ! $is_day_directory_constant || new_day='\4'
  LC_ALL=C sed -E "
    s#$start$year${separator}0?$month$separator(0?$month_day)$end#\1$new_year\2$new_month\3$new_day\5#g
    s#$start$year${separator}0?$month$end#\1$new_year\2$new_month\3#g
    s#$start$year$end#\1$new_year\2#g" <<<"${2//$day/$date}"
}

# Usage: get_series_glob OUTPUT_URL. Prints a glob for the first outputs of all nights.
get_series_glob() {
  # shellcheck disable=SC2001 # An expansion has no back reference before bash 5.2.
  shift_date any "$(LC_ALL=C sed 's/[[*?(]/[&]/g' <<<"${1%-late-+([0-9])}")"
}

# Messages about the files that an output lacks, which persist after a later output has sorted them.
readonly LACKING_FILES_PATTERN='^warning: ([0-9]+ more )?(omitted|late) file|'\
'^warning: output=.* lacks the records of (omitted|late)_files: |'\
'^  next step +(repair the omitted files|run rangesort-nightly again)'
hidden_messages=none

run_rangesort() {
  case $hidden_messages in
    none) rangesort "$@" ;;
    all) rangesort "$@" 2>/dev/null ;;
    lacking_files)
      { rangesort "$@" 2>&1 >&3 | LC_ALL=C sed -uE "/$LACKING_FILES_PATTERN/d" >&2; } 3>&1 ;;
  esac
}

# Standard output is one JSON object: the status of the night's first job, or an earlier error.
is_reply_printed=false
print_reply() {
  $is_reply_printed || printf '%s\n' "$reply"
  is_reply_printed=true
}

exit_with_reply() {
  print_reply
  exit_with_error "$1" "$2: $reply"
}

# Runs `rangesort` until its outcome is known, and sets `reply` to its standard output. Ends the
# command if it stays unknown, because a further job could not exclude an unfinished job's output.
# A submission for another night returns instead if a mount stays absent, which is awaited once.
is_other_night=false has_awaited_mount=false
run_with_retries() {
  local attempt exit_status
  for ((attempt = 1; ; ++attempt)); do
    exit_status=0
    reply=$(run_rangesort "$@") || exit_status=$?
    ((exit_status == EXIT_UNKNOWN)) || return "$exit_status"
    if $is_other_night && [[ $1 == submit && $reply == *"is no longer mounted"* ]] &&
      { $has_awaited_mount || ((attempt >= max_attempt_count)); }; then
      has_awaited_mount=true
      return "$exit_status"
    fi
    ((attempt < max_attempt_count)) ||
      exit_with_reply "$EXIT_UNKNOWN" "$1: outcome unknown, so repeat this command"
    echo "$1: outcome unknown after attempt $attempt of $max_attempt_count; retrying" >&2
    sleep "$retry_delay_seconds"
  done
}

run_quietly() {
  local hidden_messages=all
  run_with_retries "$@"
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

has_no_records() {
  has_reason no_files || has_reason no_records
}

# Usage: report_problem EXIT_STATUS MESSAGE. Of several statuses, the lowest is the worst.
final_status=0
report_problem() {
  echo "$2" >&2
  ((final_status != 0 && final_status < $1)) || final_status=$1
}

has_output() {
  run_quietly ranges --json "$1" || has_member code '"data_loss"'
}

declare -A first_urls=([0]=$output_url)
find_first_urls() {
  local offset unpadded_url
  for ((offset = -2 * window_days; offset <= 2 * window_days; ++offset)); do
    first_urls[$offset]=$(shift_date "$offset" "$output_url")
    # A URL with 2027/10 does not show whether September is 09 or 9.
    unpadded_url=$(shift_date "$offset" "$output_url" unpadded)
    if [[ $unpadded_url != "${first_urls[$offset]}" ]] && has_output "$unpadded_url"; then
      first_urls[$offset]=$unpadded_url
    fi
  done
}

# Sets `neighbour_urls` to the first outputs that are excluded although the window is limited.
neighbour_urls=()
find_neighbour_urls() {
  local offset padding url
  for ((offset = -neighbour_days; offset <= neighbour_days; ++offset)); do
    for padding in unpadded ""; do
      url=$(shift_date "$offset" "$output_url" "$padding")
      if ((offset != 0)) && has_output "$url"; then
        neighbour_urls+=("$url")
        break
      fi
    done
  done
}

# Usage: get_output_url DAY_OFFSET LATE_INDEX. Index 0 is the night's first output.
get_output_url() {
  if (($2 == 0)); then echo "${first_urls[$1]}"; else echo "${first_urls[$1]}-late-$2"; fi
}

# A night's outputs have the indexes from `start_indexes`, which is 1 if it lacks its first output,
# to before `end_indexes`. `job_urls` has the first output's URL as JSON text, with links resolved.
# `removed_source_urls` has a file that was withdrawn after the first output's job read it.
declare -A start_indexes end_indexes job_urls output_errors removed_source_urls

# Usage: find_removed_source DAY_OFFSET. Requires: `reply` has the ranges of that night's first
# output. With a shared input, a URL without that night's date may be a source of another night.
find_removed_source() {
  local text='([^"\\]|\\.)*' date=
  [[ $reply == *'"removed_sources":["'* ]] || return 0
  ! $has_shared_input || date=$(shift_date "$1" "$day")
  if [[ $reply =~ \"removed_sources\":\[(\"$text\",)*(\"$text$date$text\") ]]; then
    removed_source_urls[$1]=${BASH_REMATCH[3]}
  fi
}

# Usage: find_outputs DAY_OFFSET
find_outputs() {
  local index url reply
  start_indexes[$1]=0
  for ((index = 0; ; ++index)); do
    url=$(get_output_url "$1" "$index")
    if run_quietly ranges --json "$url"; then
      ((index != 0)) || find_removed_source "$1"
    elif has_member code '"data_loss"'; then
      # A damaged output still has its sources, and must not prevent tonight's job.
      output_errors[$url]=$reply
    elif ! has_reason no_manifest; then
      (($1 != 0)) || exit_with_reply "$EXIT_USAGE" "output=$url cannot be inspected"
      # The output may exist. The coordinator refuses the jobs that need it and cannot read it.
      output_errors[$url]=$reply
      end_indexes[$1]=$((index + 1))
      job_urls[$1]=$(shift_date "$1" "${job_urls[0]}")
      return
    elif ((index == 0)); then
      start_indexes[$1]=1
    else
      break
    fi
  done
  end_indexes[$1]=$index
  url=${reply#*\"path\":\"}
  job_urls[$1]=${url%%"-late-$index"\",\"*}
}

# Usage: add_output_urls FIRST_DAY_OFFSET LAST_DAY_OFFSET. Appends those nights' outputs to `urls`.
add_output_urls() {
  local offset index
  for ((offset = $1; offset <= $2; ++offset)); do
    for ((index = ${start_indexes[$offset]}; index < ${end_indexes[$offset]}; ++index)); do
      urls+=("$(get_output_url "$offset" "$index")")
    done
  done
}

# Prints `timeout`, such as 1h30m or 0.5h, rounded up to whole seconds.
get_timeout_seconds() {
  local rest=${timeout,,} microseconds=0 fraction thousandths
  local -A unit_milliseconds=([h]=3600000 [m]=60000 [s]=1000 [ms]=1)
  while [[ $rest =~ ([0-9]*)\.?([0-9]*)([a-z]+)(.*) ]]; do
    fraction=${BASH_REMATCH[2]}000
    thousandths=$((10#${BASH_REMATCH[1]}${fraction:0:3}))
    microseconds=$((microseconds + thousandths * ${unit_milliseconds[${BASH_REMATCH[3]}]-0}))
    rest=${BASH_REMATCH[4]}
  done
  echo $(((microseconds + 999999) / 1000000))
}

# Two commands can sort one file if their nights are up to three windows apart. Each locks that many
# nights from its own, in order. With a shared input any two can, so it locks the series first.
# Without the locks, as across hosts, check_overlap reports a file that one window holds twice.
lock_nights() {
  local offset name names=() path descriptor options=()
  [[ -z $timeout ]] || options=(--timeout $(($(get_timeout_seconds) * max_attempt_count)))
  ! $has_shared_input || names=("$(get_series_glob "${job_urls[0]}")")
  for ((offset = 0; window_days > 0 && offset <= 3 * window_days; ++offset)); do
    names+=("$(shift_date "$offset" "${job_urls[0]}")")
  done
  for name in "${names[@]}"; do
    path=~/.cache/rangesort/nightly-$(cksum <<<"$name" | tr ' ' -).lock
    if ! mkdir -p "${path%/*}" || ! exec {descriptor}>>"$path"; then
      echo "warning: lock_file=$path cannot be opened, so start one nightly command at a time" >&2
      return
    elif ! flock --nonblock "$descriptor"; then
      echo "waiting for the nightly command that holds lock_file=$path" >&2
      if ! flock "${options[@]}" "$descriptor"; then
        reply='{"error":{"code":"deadline_exceeded","message":"another nightly command is running",'
        reply+='"path":null,"worker":null,"retryable":true}}'
        exit_with_reply "$EXIT_UNKNOWN" "timeout=$timeout has expired, so repeat this command"
      fi
    fi
  done
}

# Finds the outputs of the window and of the nights that its jobs exclude, once no job can add one.
# The job of an interrupted command is still running, and one in commit_unknown can only be
# published. That of `output_url` is continued instead.
has_unfinished_job=false
wait_for_outputs() {
  local unfinished_jobs offset job url has_waited=true series_glob=
  ! $has_shared_input || series_glob=$(get_series_glob "${job_urls[0]//\\/\\\\}")
  local states='queued|running|failed","error":\{"code":"commit_unknown'
  while $has_waited; do
    has_waited=false has_unfinished_job=false
    run_with_retries status --json "${client_options[@]}" ||
      exit_with_reply "$?" "the jobs of coordinator=$coordinator cannot be listed"
    unfinished_jobs=$(LC_ALL=C sed -E 's/\{"job_id":"/\n/g' <<<"$reply" | LC_ALL=C sed -nE \
      's/^(\w+)","state":"('"$states"')".*"output":"(([^"\\]|\\.)*)".*/\1 \3/p')
    for ((offset = -2 * window_days; offset <= 2 * window_days; ++offset)); do
      find_outputs "$offset"
      while read -r job url; do
        # shellcheck disable=SC2053 # `series_glob` is a pattern.
        if [[ $url == "${job_urls[0]}" ]]; then
          has_unfinished_job=true
        elif [[ ${url%-late-+([0-9])} == "${job_urls[$offset]}" ]] ||
          [[ $offset == 0 && -n $url && ${url%-late-+([0-9])} == $series_glob ]]; then
          echo "waiting for job_id=$job, which writes output=$url" >&2
          # Its night's check reports a failure.
          run_quietly wait --json --resume-commit "$job" "${client_options[@]}" \
            ${timeout:+"--timeout=$timeout"} || true
          has_waited=true
        fi
      done <<<"$unfinished_jobs"
    done
  done
}

# Usage: run_dry_run OPTION... Checks an input without excluding any output.
run_dry_run() {
  run_quietly submit --json --coordinator "$coordinator" --dry-run \
    --output "$(get_output_url 0 "${end_indexes[0]}")" "$@"
}

# Usage: probe_input OPTION... As run_dry_run, for another input than that of the configuration file.
probe_input() {
  local options=("$@" "${late_options[@]}")
  [[ $1 == --input-list=* ]] || options+=(--input-list=/dev/null)
  run_dry_run "${options[@]}"
}

# Usage: submit_job DAY_OFFSET LATE_INDEX OPTION... Excludes all outputs of the nights around that
# night, because a file may be sent to the directories of two days, and the night's other outputs.
submit_job() {
  local url urls=("${neighbour_urls[@]}") exclusions=()
  add_output_urls $(($1 - window_days)) $(($1 - 1))
  # The status of a published first output lists the files that its late outputs hold.
  (($2 == 0 && ${start_indexes[$1]} == 0)) || add_output_urls "$1" "$1"
  add_output_urls $(($1 + 1)) $(($1 + window_days))
  for url in "${urls[@]}"; do exclusions+=(--exclude-sorted "$url"); done
  if ((${#exclusions[@]} > 0)) && [[ -n $config_exclusions ]]; then
    exit_with_error "$EXIT_USAGE" \
      "config=$config_path: pass --exclude-sorted on the command line, which overrides the file"
  fi
  ! $has_shared_input || exclusions+=("--series=$(get_series_glob "$output_url")")
  run_with_retries submit --json --coordinator "$coordinator" \
    --output "$(get_output_url "$1" "$2")" "${@:3}" "${exclusions[@]}"
}

# Usage: get_late_selection OPTION... Prints how many files this night's next late job would accept,
# or its refusal.
get_late_selection() {
  local hidden_messages=all
  submit_job 0 "${end_indexes[0]}" "$@" --dry-run || true
  printf '%s\n' "${reply%%,\"input_bytes\":*}"
}

# The commit has compared an output's count and checksum with those of the input as it was read. An
# input that has changed since then would make a correct output fail a full verification.
is_input_intact=true
report_changed_input() {
  report_problem "$EXIT_INCOMPLETE" "$1"
  is_input_intact=false
}

# Usage: check_job URL. Requires: `reply` is from a submission for that output, with exit status 0.
check_job() {
  has_member state '"succeeded"' ||
    exit_with_error "$EXIT_USAGE" "output=$1 is not published: omit --detach and --dry-run"
  has_member input_warning null ||
    report_changed_input "output=$1 may be incomplete: see input_warning"
}

# Usage: sort_first_output LATE_OPTION... Sorts the input into `output_url`, unless that exists.
# Sets `may_lack_files`.
is_count_unchecked=false
sort_first_output() {
  local exit_status=0 hidden_messages=none
  local was_published=$((start_indexes[0] == 0))
  # The check for late files reports what the night's outputs lack now.
  if ((was_published)) && [[ ! $output_url =~ $LATE_OUTPUT_PATTERN ]]; then
    hidden_messages=lacking_files
  fi
  submit_job 0 0 "${submit_options[@]}" || exit_status=$?
  # A night of copies gets an empty output, which records them. One of empty files is refused.
  if ((window_days > 0)) && has_reason all_sorted; then
    if run_dry_run "$@" || ! has_no_records; then
      exit_status=0
      submit_job 0 0 "${submit_options[@]}" --allow-empty || exit_status=$?
    fi
  fi
  # The count of a repeat may include late files.
  if [[ $expected_count =~ ^[0-9]+$ ]] && { has_reason input_changed || has_reason input_unreadable; }; then
    exit_status=0
    submit_job 0 0 "$@" || exit_status=$?
    ((exit_status != 0)) || is_count_unchecked=true
  fi
  print_reply

  may_lack_files=false
  if has_reason input_changed; then
    report_changed_input "output=$output_url holds files that have since been changed or removed"
  elif has_reason input_unreadable; then
    report_changed_input "output=$output_url holds a file that cannot be read for a comparison"
  elif has_reason format_changed; then
    echo "output=$output_url keeps its format; the new options apply to its late files" >&2
    [[ ! $expected_count =~ ^[0-9]+$ ]] || is_count_unchecked=true
  elif ((exit_status != 0)); then
    ((!was_published)) || [[ $reply != *"other exclusions"* ]] ||
      echo "to sort a file that this night excluded, see nightly.md#end-an-exclusion" >&2
    # That job may publish at any time, and does not exclude a late output of another night.
    if $has_unfinished_job && ((exit_status == EXIT_USAGE)); then exit "$exit_status"; fi
    # If the output is another job's, these options must add no late output to the other nights.
    ((!was_published)) || has_no_records || [[ -n ${output_errors[$output_url]-} ]] ||
      exit "$exit_status"
    report_problem "$exit_status" "the job for output=$output_url did not succeed: see its error"
    is_input_intact=false
    return
  else
    check_job "$output_url"
  fi

  if [[ $output_url =~ $LATE_OUTPUT_PATTERN ]]; then
    # Only the command of the night's first output knows all its other outputs.
    if has_elements late_files || has_elements omitted_files; then
      report_problem "$EXIT_INCOMPLETE" \
        "output=$output_url lacks files: run this command for ${output_url%-late-*}"
    fi
  elif ((was_published)) || has_elements late_files; then
    may_lack_files=true
  elif has_elements omitted_files; then
    report_problem "$EXIT_INCOMPLETE" \
      "output=$output_url lacks its omitted_files: a later run sorts them once repaired"
  fi
  start_indexes[0]=0
}

get_last_output_url() {
  get_output_url "$1" $((${end_indexes[$1]} - 1))
}

# Usage: record_exclusions OPTION... Other nights' commands inherit the exclusions of this night's
# outputs. A new one gets an empty output, because the late job may fail or find no file.
record_exclusions() {
  local url hidden_messages=all exit_status=0
  local window_days=0 neighbour_urls=() # Other nights are no new exclusion.
  url=$(get_output_url 0 "${end_indexes[0]}")
  submit_job 0 "${end_indexes[0]}" "$@" --inherit-options "$(get_last_output_url 0)" \
    --record-exclusions || exit_status=$?
  if ((exit_status == 0)); then
    check_job "$url"
    echo "output=$url is empty, and records the new exclusions" >&2
    find_outputs 0
  elif ! has_reason all_sorted; then
    report_problem $((exit_status == EXIT_USAGE ? EXIT_INCOMPLETE : exit_status)) \
      "output=$url does not record the exclusions: $reply"
  fi
}

# Usage: check_ended_exclusions OPTION... A repeat needs the first output's patterns, even those that
# a late output has ended. Reports a file that this command leaves out but the next night will sort.
check_ended_exclusions() {
  local options=("$@" --inherit-options "$(get_last_output_url 0)")
  ((end_indexes[0] == 1)) || [[ $(get_late_selection "${options[@]}") == \
    "$(get_late_selection "${options[@]}" --replace-exclusions)" ]] ||
    report_problem "$EXIT_INCOMPLETE" "this command excludes a late file whose exclusion has ended: \
to sort it, see nightly.md#end-an-exclusion; to leave it out, exclude it by another pattern"
}

# Usage: check_inherited_exclusions OPTION... Reports a file that only the pattern of an earlier
# repeat leaves out. This command may follow the file's repair.
check_inherited_exclusions() {
  local reply
  reply=$(get_late_selection "$@")
  has_reason all_sorted || has_no_records ||
    [[ $reply == "$(get_late_selection "$@" --inherit-exclude "$(get_last_output_url 0)")" ]] ||
    report_problem "$EXIT_INCOMPLETE" "a late file is not sorted, because an earlier command \
excluded it: to sort it, see nightly.md#end-an-exclusion; to leave it out, pass that --exclude again"
}

# Usage: sort_own_late_files OPTION... As sort_late_files, for this command's night.
sort_own_late_files() {
  local inherits_patterns=false has_exclusions=false options
  options=(--check-exclusions "$(get_last_output_url 0)")
  if $has_other_nights; then
    ((end_indexes[0] == 1)) || inherits_patterns=true
    if $excludes_outputs || [[ ${name_options[*]} == *--exclude=* || -n $(get_config_word exclude) ]]; then
      has_exclusions=true
    fi
  fi
  # The patterns that earlier repeats have recorded apply to this one too.
  ! $inherits_patterns || options+=(--inherit-exclude "$(get_last_output_url 0)")
  ! $has_exclusions || record_exclusions "$@"
  sort_late_files 0 "$@" "${options[@]}"
  ! $has_exclusions || check_ended_exclusions "$@"
  ! $inherits_patterns || check_inherited_exclusions "$@"
}

# Compares `expected_count` with the total of the night's outputs.
check_record_count() {
  local url urls=() record_count=0
  add_output_urls 0 0
  for url in "${urls[@]}"; do
    if run_quietly ranges --json "$url" && [[ $reply =~ \"record_count\":([0-9]+) ]]; then
      record_count=$((record_count + BASH_REMATCH[1]))
    fi
  done
  ((record_count == 10#$expected_count)) || report_problem "$EXIT_INCOMPLETE" \
    "output=$output_url and its late outputs have record_count=$record_count, not $expected_count"
}

# Usage: sort_late_files DAY_OFFSET OPTION... Sorts what that night's outputs lack into
# OUTPUT_URL-late-N. The first option is --input=URL.
sort_late_files() {
  local input=${2#--} job_count url exit_status
  for ((job_count = 0; job_count < MAX_LATE_JOB_COUNT; ++job_count)); do
    url=$(get_output_url "$1" "${end_indexes[$1]}")
    echo "checking $input for late files" >&2
    exit_status=0
    submit_job "$1" "${end_indexes[$1]}" "${@:2}" || exit_status=$?
    if ((exit_status == 0)); then
      check_job "$url"
      find_outputs "$1"
      ! has_elements late_files || continue
      ! has_elements omitted_files ||
        report_problem "$EXIT_INCOMPLETE" "output=$url lacks its omitted_files"
    elif ((exit_status == EXIT_UNKNOWN)); then
      report_problem "$EXIT_UNKNOWN" "$input is not checked for late files: $reply"
      wait_for_outputs # An earlier attempt may have created the job.
    elif has_no_records; then
      echo "$input is empty or no longer exists" >&2
    elif has_reason all_sorted; then
      return
    elif ((exit_status == EXIT_USAGE)) || has_member error '{"code":"input_' ||
      has_member error '{"code":"record_count_mismatch"'; then
      report_changed_input "$input differs from its outputs: see the error above"
    else
      report_problem "$EXIT_FAILURE" "the late files of $input are not sorted: see the error above"
    fi
    return
  done
  report_problem "$EXIT_INCOMPLETE" \
    "output=$url lacks its late_files, which keep arriving: repeat this command"
}

# Usage: sort_inherited_files DAY_OFFSET OPTION... As sort_late_files, for another night.
sort_inherited_files() {
  if has_day_directory "$input_url" && ! is_own_input "$@"; then
    report_problem "$EXIT_INCOMPLETE" "${2#--} shows no file of output=${first_urls[$1]}, so may be \
the input of another series: run the nightly command for that night"
  else
    sort_late_files "$@"
  fi
}

# Usage: check_unsorted_night DAY_OFFSET OPTION... Reports the files of a night without an output.
# They are not sorted, because the night's outputs may have been merged and deleted.
check_unsorted_night() {
  local hidden_messages=all cause=
  # An unreadable output of another night would hide that there is no input.
  if ! run_dry_run "${@:2}" && has_no_records; then return; fi
  if ! submit_job "$1" 0 "${@:2}" --dry-run; then
    if has_reason all_sorted; then return; fi
    cause=" $reply"
  fi
  report_problem "$EXIT_INCOMPLETE" "${2#--} is not sorted, because output=$(get_output_url "$1" 0) \
does not exist: run the nightly command for that night, with --allow-empty if it excludes all its \
files, or archive the input if its outputs were merged and deleted.$cause"
}

# Usage: verify_outputs DAY_OFFSET NEW_INDEX. This command has written the outputs from NEW_INDEX.
# Another night's first output is large, and its own command has read it, so only the sizes of its
# files are checked again. The check for late files has compared the input of earlier late outputs.
verify_outputs() {
  local index url options hidden_messages=lacking_files
  for ((index = ${start_indexes[$1]}; index < ${end_indexes[$1]}; ++index)); do
    url=$(get_output_url "$1" "$index")
    options=(--output-only)
    if [[ $verification == full ]] && $is_input_intact && ((index == 0 || index >= $2)); then
      options=()
    fi
    if [[ -n ${output_errors[$url]-} ]]; then
      report_problem "$EXIT_FAILURE" "output=$url is damaged or unreadable: ${output_errors[$url]}"
    elif [[ $verification == none ]] || (($1 != 0 && index == 0)); then
      continue
    elif run_with_retries verify "$url" "${client_options[@]}" "${options[@]}" \
      ${timeout:+"--timeout=$timeout"}; then
      echo "$reply" >&2
    else
      local exit_status=$? message="output=$url is not verified. $reply"
      has_output "$url" || ! has_reason no_manifest || exit_with_error "$EXIT_UNKNOWN" \
        "output=$url is no longer visible on this host: check its mount, and repeat this command"
      report_problem "$exit_status" "$message"
    fi
  done
}

# Usage: has_files INPUT_OPTION
has_files() {
  probe_input "$1" || ! has_reason no_files
}

# Usage: has_day_directory URL. Whether other nights' URLs depend on a directory named like the day.
has_day_directory() {
  [[ $(shift_date 1 "$1") != "$(is_day_directory_constant=true shift_date 1 "$1")" ]]
}

# Usage: is_sorted_from OUTPUT_URL INPUT_URL DAY_OFFSET. A manifest has resolved links, so the input
# URLs are compared from their year.
is_sorted_from() {
  local suffix=${2#*"$(date --utc --date "$day $3 days" +%Y)"}
  run_quietly ranges --json "$1" && [[ $reply =~ \"first_input_url\":\"([^\"]*) &&
    ${BASH_REMATCH[1]%/} == *"${suffix%%+(/|/.)}" ]]
}

# Usage: find_other_night input|output|sorted_input. Whether another night of the window has input
# files, an output, or an output that was sorted from its input. Sets `found_urls`.
find_other_night() {
  # An absent mount ends the search, because each probe would delay tonight's job by its timeout.
  local offset padding input url is_other_night=true has_awaited_mount=true
  # From 28 days on, a night has tonight's day directory in both forms.
  local max_offset=$((window_days < 28 ? window_days : 27))
  for ((offset = -max_offset; offset <= max_offset; ++offset)); do
    for padding in "" unpadded; do
      input=$(shift_date "$offset" "$input_url" "$padding")
      url=$(shift_date "$offset" "$output_url" "$padding")
      ((offset != 0)) || continue
      [[ -z $padding || $found_urls != "input=$input output=$url" ]] || continue
      found_urls="input=$input output=$url"
      case $1 in
        input) probe_input "--input=$input" "${name_options[@]}" --allow-empty=false ||
          { (($? != EXIT_UNKNOWN)) || return 1; ! has_no_records; } ;;
        output) has_output "$url" ;;
        sorted_input) is_sorted_from "$url" "$input" "$offset" ;;
      esac && return
    done
  done
  return 1
}

# A directory that is named like the day may be constant, like a depot's number. The inputs of other
# nights' outputs decide, or else the inputs that exist. Refuses the command if both forms have some.
classify_day_directory() {
  local found_urls constant_urls
  ((window_days > 0)) && has_day_directory "$input_url" || return 0
  is_day_directory_constant=true
  ! find_other_night sorted_input || return 0
  if ! find_other_night input; then
    is_day_directory_constant=false
    return
  fi
  constant_urls=$found_urls
  is_day_directory_constant=false
  # An output in another day directory proves nothing, because it may be another depot's.
  if ! has_day_directory "$output_url" && find_other_night sorted_input; then return; fi
  if find_other_night input || { has_day_directory "$output_url" && find_other_night output; }; then
    exit_with_error "$EXIT_USAGE" "${constant_urls% output=*} has files of another night, but \
$found_urls suggests one directory for each day: move those files to their day's directory. \
If the directory is not a day, set RANGESORT_NIGHTLY_WINDOW_DAYS=0 for this command"
  fi
  is_day_directory_constant=true
}

# Usage: is_own_input DAY_OFFSET OPTION... Whether that night's output was sorted from that input, or
# holds one of its files, or the input has no records. The first option is --input=URL.
is_own_input() {
  local option options=() selection
  ! is_sorted_from "${first_urls[$1]}" "${2#*=}" "$1" || return 0
  for option in "${@:2}"; do [[ $option == --inherit-options=* ]] || options+=("$option"); done
  run_dry_run "${options[@]}" || { has_no_records; return; }
  selection=${reply%%,\"input_bytes\":*}
  run_dry_run "${options[@]}" --exclude-sorted "${first_urls[$1]}" || { has_reason all_sorted; return; }
  [[ $reply != "$selection",* ]]
}

# Usage: select_inputs DAY_OFFSET. Sets `options` to the inputs of another night. One without the
# date is tonight's. Of several, one may have been archived, or be newer than that night.
select_inputs() {
  local option unpadded_option path candidates=()
  for option in "${input_options[@]}"; do
    [[ $option == *"$day"* ]] || continue
    unpadded_option=$(shift_date "$1" "$option" unpadded)
    option=$(shift_date "$1" "$option")
    path=${option#--input-list=}
    if [[ $path != "$option" ]]; then
      # A night without input has no list of it.
      ((${start_indexes[$1]} == 0)) || [[ -e ${path/#\~/${HOME-}} ]] || continue
    elif [[ $unpadded_option != "$option" ]] && has_files "$unpadded_option"; then
      option=$unpadded_option
    fi
    candidates+=("$option")
  done
  options=()
  for option in "${candidates[@]}"; do
    if ((${#candidates[@]} == 1)) || has_files "$option"; then options+=("$option"); fi
  done
  ((${#options[@]} > 0)) || options=("${candidates[0]}")
}

# Usage: check_night DAY_OFFSET. A following night without an output is not due yet.
check_night() {
  local option path options=("${input_options[@]}") new_index=${end_indexes[$1]}
  (($1 <= 0 || ${start_indexes[$1]} < ${end_indexes[$1]})) || return 0
  (($1 == 0)) || select_inputs "$1"
  for option in "${late_options[@]}"; do
    path=$(shift_date "$1" "${option#--config=}")
    # A night without its own configuration file uses tonight's.
    [[ $option == --config=* && ! -e ${path/#\~/${HOME-}} ]] || option=$(shift_date "$1" "$option")
    # The input list of tonight's configuration file is tonight's.
    if (($1 != 0)) && [[ $option == "--config=$config_path" && ${options[*]} != *--input-list=* ]]; then
      options+=(--input-list=/dev/null)
    fi
    options+=("$option")
  done
  if (($1 != 0 && ${start_indexes[$1]} == 0)); then
    # Tonight's options may be meant for tonight alone, and that night may have had its own.
    options+=("--inherit-options=$(get_last_output_url "$1")")
    # An accepted mount point describes the storage of every night.
    for option in "${name_options[@]}"; do
      if [[ $option == --include=/* ]] && mountpoint -q "${option#*=}"; then
        options+=("$option")
      fi
    done
  else
    for option in "${name_options[@]}"; do
      # A pattern that is meant for tonight must not hide a night without an output.
      if (($1 == 0)) || [[ $option == --include=* ]]; then options+=("$(shift_date "$1" "$option")"); fi
    done
  fi
  options+=(--allow-empty=false)
  is_input_intact=true
  if (($1 == 0)); then
    sort_first_output "${options[@]}"
    ! $may_lack_files || sort_own_late_files "${options[@]}"
    ! $is_count_unchecked || check_record_count
  elif ((${start_indexes[$1]} == 0)); then
    sort_inherited_files "$1" "${options[@]}"
    [[ -z ${removed_source_urls[$1]-} ]] || report_problem "$EXIT_INCOMPLETE" \
      "output=${first_urls[$1]} may be incomplete, because file=${removed_source_urls[$1]} was \
withdrawn before its commit: restore any lost file of its removed_sources, and sort that night again"
  elif (($1 < 0)); then
    check_unsorted_night "$1" "${options[@]}"
  fi
  verify_outputs "$1" "$new_index"
}

# Usage: check_overlap FIRST_DAY_OFFSET LAST_DAY_OFFSET. Reports a file that two outputs of those
# nights hold. A read of no records refuses it, and so does a dry run of their merge, which is slower
# but accepts outputs with different keys. `keep` tells that refusal from others.
check_overlap() {
  local urls=() command arguments exit_status refusal option given_options=("${late_options[@]}")
  local late_options=() # For probe_input, without a second --duplicate-files.
  for option in "${given_options[@]}"; do
    [[ $option == --duplicate-files=* ]] || late_options+=("$option")
  done
  add_output_urls "$1" "$2"
  ((${#urls[@]} > 1)) || return 0
  for command in read merge; do
    arguments=(run_quietly read --json --from 0 --to 0 "${urls[@]}")
    [[ $command == read ]] ||
      arguments=(probe_input "${urls[@]/#/--input=}" --allow-empty)
    exit_status=0
    "${arguments[@]}" --duplicate-files refuse || exit_status=$?
    refusal=$reply
    ((exit_status != 0)) || return 0
    if ((exit_status != EXIT_USAGE)); then
      ((final_status == EXIT_FAILURE)) ||
        report_problem "$EXIT_FAILURE" "the outputs from ${urls[0]} cannot be compared: $reply"
      return
    elif "${arguments[@]}" --duplicate-files keep; then
      report_problem "$EXIT_INCOMPLETE" \
        "two outputs hold one file: sort the later night again, unless both are meant. $refusal"
      return
    fi
  done
  report_problem "$EXIT_INCOMPLETE" "the outputs from ${urls[0]} cannot be compared: $reply"
}

# Nights that are further apart than `window_days` do not exclude each other, so are not compared.
check_window_overlap() {
  local offset
  for ((offset = -window_days; offset <= window_days; ++offset)); do
    find_outputs "$offset" # A command on another host may have added one.
    if ((offset == 0 || (offset > 0 && ${start_indexes[$offset]} < ${end_indexes[$offset]}))); then
      check_overlap $((offset - window_days)) "$offset"
    fi
  done
}

# Usage: exists_for_coordinator OUTPUT_URL. Only an output holds all of its own files.
exists_for_coordinator() {
  probe_input --input "$1" --exclude-sorted "$1" || has_reason all_sorted || has_reason no_records
}

exit_with_invisible_output() {
  exit_with_error "$EXIT_USAGE" \
    "output=$1 exists for the coordinator, but not on this host: mount its storage here"
}

# Without the outputs' mount, this host would exclude nothing. The coordinator must agree about
# each first output that this host does not see.
check_outputs_are_visible() {
  local offset url min_offset=0 max_offset=0
  # The late job of another night excludes that night's window.
  for ((offset = -window_days; offset <= window_days; ++offset)); do
    ((${start_indexes[$offset]} == 0)) || continue
    ((offset >= min_offset)) || min_offset=$offset
    ((offset <= max_offset)) || max_offset=$offset
  done
  for ((offset = min_offset - window_days; offset <= max_offset + window_days; ++offset)); do
    ((offset != 0 && ${start_indexes[$offset]} != 0)) || continue
    url=$(get_output_url "$offset" 0)
    if exists_for_coordinator "$url"; then
      find_outputs "$offset" # A command on another host may have published it.
      ((${start_indexes[$offset]} == 0)) || exit_with_invisible_output "$url"
    fi
  done
  for ((offset = -neighbour_days; offset <= neighbour_days; ++offset)); do
    url=$(shift_date "$offset" "$output_url")
    if ((offset != 0)) && ! has_output "$url" && exists_for_coordinator "$url"; then
      has_output "$url" || exit_with_invisible_output "$url"
    fi
  done
}

# An interrupted deletion can leave late outputs after a gap, which a new first job would not exclude.
check_remaining_late_outputs() {
  local index url
  ((start_indexes[0] != 0)) || return 0
  for ((index = end_indexes[0] + 1; index <= end_indexes[0] + MAX_LATE_GAP_SIZE; ++index)); do
    url=$(get_output_url 0 "$index")
    ! has_output "$url" || exit_with_error "$EXIT_USAGE" \
      "output=$url remains of a deleted night: delete all late outputs of output=$output_url"
  done
}

# Late outputs that have outlived the first output may have another key than its replacement.
check_outputs_are_compatible() {
  local urls=() exit_status=0
  add_output_urls 0 0
  ((${#urls[@]} > 1)) || return 0
  run_quietly read --json --from 0 --to 0 --duplicate-files keep "${urls[@]}" || exit_status=$?
  ((exit_status != EXIT_USAGE)) || report_problem "$EXIT_INCOMPLETE" \
    "output=$output_url and its late outputs cannot be read together: sort the night again. $reply"
}

find_outputs 0
classify_day_directory
find_first_urls
if $is_preparing; then
  find_neighbour_urls
  for ((day_offset = -window_days; day_offset <= window_days; ++day_offset)); do
    find_outputs "$day_offset"
  done
  ((start_indexes[0] != 0)) || hidden_messages=lacking_files
  submit_job 0 0 "${submit_options[@]}" || final_status=$?
  print_reply
  # Early in the day there is nothing to prepare.
  if has_no_records || has_reason all_sorted; then exit 0; fi
  exit "$final_status"
fi

lock_nights
wait_for_outputs
find_neighbour_urls
check_outputs_are_visible
check_remaining_late_outputs
check_night 0
check_outputs_are_compatible
is_other_night=true
# A following night may have skipped a file that tonight's output held before it was sorted again.
for ((day_offset = -window_days; day_offset <= window_days; ++day_offset)); do
  ((day_offset == 0)) || check_night "$day_offset"
done
[[ $duplicate_policy == keep ]] || check_window_overlap
((final_status != 0)) || echo "input=$input_url is complete: each file is in one of" \
  "output_count=${end_indexes[0]} outputs, or is excluded, or repeats a sorted file" >&2
exit "$final_status"
