#!/bin/bash
# Usage: tests/planted_bugs/run.sh
# Shows that the checks can fail. In a temporary copy of the tracked files, each check must pass,
# and then fail with the expected message once its patch is applied. Needs ./test.sh's packages.
set -euo pipefail
cd "$(dirname "$(realpath "$0")")/../.."

copy_directory=$(mktemp -d)
trap 'rm -rf "$copy_directory"' EXIT
git ls-files -z | xargs -0 cp --parents --target-directory "$copy_directory"
cd "$copy_directory"
unset RANGESORT_BINARY
export PYTHONPATH=tests TMPDIR=$copy_directory

exit_with_error() {
  tail -n 40 output.log
  echo "FAILED: $1"
  exit 1
}

build_programs() {
  cmake --build build --target rangesort simulator scheduler_test state_log_test \
    >output.log 2>&1 || exit_with_error "build"
}

# Usage: check_planted_bug PATCH_NAME EXPECTED_PATTERN COMMAND...
check_planted_bug() {
  local name=$1 expected_pattern=$2 command=("${@:3}")
  if [[ ${command[*]} != "${passed_command-}" ]]; then
    build_programs
    "${command[@]}" >output.log 2>&1 || exit_with_error "the check of $name fails without the patch"
    passed_command=${command[*]}
  fi
  git apply "tests/planted_bugs/$name.patch"
  build_programs
  if "${command[@]}" >output.log 2>&1 || ! grep -qE "$expected_pattern" output.log; then
    exit_with_error "$name is not detected with expected_pattern=$expected_pattern"
  fi
  echo "detected $name: $(grep -m 1 -E "$expected_pattern" output.log)"
  git apply --reverse "tests/planted_bugs/$name.patch"
}

# Every check is one of the default tests. A planted bug can make a seed allocate without end.
seeds=(ctest --test-dir build -j "${CTEST_PARALLEL_LEVEL:-$(nproc)}" --output-on-failure
  --stop-on-failure --timeout 90 --no-tests=error -R simulation/seed)
capacity_seeds=("${seeds[@]/simulation\/seed/simulation/capacity_seed}")
dataset_seeds=("${seeds[@]/simulation\/seed/simulation/dataset_seed}")
pytest=(/usr/bin/python3 -m pytest -c tests/pytest.ini)
git init --quiet
cmake -B build -G Ninja -DRANGESORT_BUILD_TESTS=ON >output.log 2>&1 || exit_with_error "configure"

check_planted_bug accept_stale_attempt 'FAILED seed=[0-9]+: I3' "${seeds[@]}"
check_planted_bug skip_fencing 'FAILED seed=[0-9]+: I[1-4]' "${seeds[@]}"
check_planted_bug never_spend_budget 'FAILED seed=[0-9]+: I6: re-executed' "${seeds[@]}"
check_planted_bug accept_provisional_runs 'FAILED seed=[0-9]+: I1' "${seeds[@]}"
check_planted_bug keep_provisional_runs 'FAILED seed=[0-9]+: a dropped run stayed' "${seeds[@]}"
# Workers keep the ranks of the earlier seal, and so wait for runs that no longer exist.
check_planted_bug hash_splits_into_seal 'FAILED seed=[0-9]+: I8: a job did not finish' "${seeds[@]}"
silent_wait='FAILED seed=[0-9]+: a job made no progress'
check_planted_bug wait_for_hung_worker "$silent_wait" "${capacity_seeds[@]}"
check_planted_bug wait_for_draining_worker "$silent_wait" "${capacity_seeds[@]}"
unclaimed_manifest='FAILED seed=[0-9]+: D1: a job published without the claim'
check_planted_bug skip_claim_renewal "$unclaimed_manifest" "${dataset_seeds[@]}"
check_planted_bug abort_without_stop "$unclaimed_manifest" "${dataset_seeds[@]}"
check_planted_bug ignore_other_claims 'FAILED seed=[0-9]+: D1: two live' "${dataset_seeds[@]}"
check_planted_bug drop_absent_source 'FAILED seed=[0-9]+: D3' "${dataset_seeds[@]}"
check_planted_bug skip_dataset_commit 'FAILED seed=[0-9]+: D4: success' "${dataset_seeds[@]}"
check_planted_bug ignore_lease 'FAILED seed=1: a standby replaced' \
  build/tests/simulation/simulator --scenario idle-standby
check_planted_bug keep_fenced_records 'FAILED.*RecordsQueuedBeforeFencing' \
  build/src/state_log/state_log_test
check_planted_bug fail_job_on_optional_work 'FAILED.*FailedBackupFailsNoJob' \
  build/src/scheduler/scheduler_test
# The reducer rejects the incomplete window, so the bug shows as a repeated reduce.
check_planted_bug treat_missing_run_as_empty '^> .*count_starts..reduce' "${pytest[@]}" \
  'tests/faults/test_shuffle_data.py::test_only_the_damaged_run_is_regenerated[posix-unlink]'
check_planted_bug cancel_without_stop '^> .*not is_published' "${pytest[@]}" \
  tests/faults/test_manifest_upload.py -k test_cancellation_after_a_restore
check_planted_bug publish_before_fsync '^E .*before fsync of its content' "${pytest[@]}" \
  tests/faults/test_durability_order.py
check_planted_bug ignore_stored_checksum '^> .*damaged_key not in' "${pytest[@]}" \
  tests/faults/test_damaged_ranges.py -k test_file_with_other_content_is_rewritten
# Usage: check_content_rule PATCH_NAME TEST_FILE TEST_NAME
check_content_rule() {
  check_planted_bug "$1" "^FAILED .*$3" "${pytest[@]}" "tests/datasets/test_dataset_$2.py" -k "$3"
}
check_content_rule sort_committed_copy sync test_first_job_of_a_partition_drops_its_copies
check_content_rule ignore_overlap sync test_overlapping_file_is_sorted_once_it_is_allowed
check_content_rule sort_withdrawn_content corrections test_withdrawn_content_is_not_sorted
check_content_rule retract_aliased_source corrections test_old_content_stays_under_its_copy
check_content_rule trust_earlier_version corrections test_reverted_file_is_sorted_again
check_content_rule alias_retracted_source sync_faults test_copy_of_a_source_that_a_claim_retracts
check_content_rule record_stale_plan sync_faults test_file_is_not_pending_if_its_correction
# The commit must refuse these outputs, before any test compares their records.
duplicates=("${pytest[@]}" tests/integration/test_deduplication.py -k 'half_of_the_records and posix')
check_planted_bug drop_distinct_key '^E .*verification_failed.*without duplicates' "${duplicates[@]}"
check_planted_bug drop_distinct_record '^E .*verification_failed.*without duplicates' \
  "${duplicates[@]}"
check_planted_bug divide_duplicates '^E .*verification_failed.*duplicates of the previous range' \
  "${duplicates[@]}"
check_planted_bug drop_record 'FAILED .* check_output_is_sorted_input' \
  /usr/bin/python3 -m chaos.run --storage posix --count 2 --duration 3

# Each structural rule of the dataset log is one call of require. The first match is its definition.
rules_path=src/dataset/snapshot.cc
cp "$rules_path" rules.cc
cmake --build build --target dataset_test >output.log 2>&1 || exit_with_error "build"
build/src/dataset/dataset_test >output.log 2>&1 || exit_with_error "dataset_test fails unchanged"
for ((index = 2; index <= $(grep -o 'require(' rules.cc | wc -l); ++index)); do
  sed -z "s/require(/require(true || /$index" rules.cc >"$rules_path"
  cmake --build build --target dataset_test >output.log 2>&1 || exit_with_error "build"
  if build/src/dataset/dataset_test --gtest_filter='SnapshotTest.*' >output.log 2>&1; then
    exit_with_error "no test needs this rule: $(grep -A 1 'require(true' "$rules_path")"
  fi
  echo "detected the removal of rule $((index - 1)) of the dataset log"
done
