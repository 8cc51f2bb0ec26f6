#!/bin/bash
# Usage: scripts/sanitize.sh [PYTEST_ARGS]
# Runs the unit tests, and all tests on processes or those that PYTEST_ARGS select, under
# AddressSanitizer with UndefinedBehaviorSanitizer and then under ThreadSanitizer. A report from any
# process is a failure. SANITIZERS=thread or SANITIZERS=address,undefined selects one of the two.
# STAGES=build only builds and runs the unit tests that use no real clock, which any load allows.
# STAGES=test runs the other tests.
set -euo pipefail
cd "$(dirname "$(realpath "$0")")/.."
source scripts/setup.sh

# shellcheck disable=SC2119
install_test_dependencies
install_arrow_python arrow
install_earlier_releases
# Packages and the reproduction scripts need the static binary, which sanitizers do not support.
(($# > 0)) || set -- tests --ignore tests/integration/test_packaging.py --ignore tests/reproductions

clock_free_tests='^(sort|scheduler|simulation|partition|projection)/'
stages=${STAGES:-build test}
exit_status=0
for sanitizer in ${SANITIZERS:-address,undefined thread}; do
  directory=build-${sanitizer%,*}
  report_directory=$repository/$directory/reports
  rm -rf "$report_directory"
  mkdir -p "$report_directory"
  export RANGESORT_BINARY=$repository/$directory/rangesort RANGESORT_TEST_SANITIZER=$sanitizer \
    ASAN_OPTIONS="log_path='$report_directory/address':detect_stack_use_after_return=1" \
    UBSAN_OPTIONS="log_path='$report_directory/undefined':print_stacktrace=1" \
    TSAN_OPTIONS="log_path='$report_directory/thread':atexit_sleep_ms=0"
  TSAN_OPTIONS+=":suppressions='$repository/scripts/tsan_suppressions.txt'"
  if [[ $stages == *build* ]]; then
    build_target "$directory" all -DRANGESORT_BUILD_TESTS=ON -DRANGESORT_SANITIZER="$sanitizer" \
      -DCMAKE_CXX_FLAGS_RELEASE=-O1
    # ThreadSanitizer omits the tests that start no thread.
    [[ $sanitizer == thread ]] && excluded='^(sort|scheduler|simulation)/' || excluded='^$'
    run_unit_tests "$directory" --tests-regex "$clock_free_tests" --exclude-regex "$excluded" ||
      exit_status=1
  fi
  if [[ $stages == *test* ]]; then
    run_unit_tests "$directory" --exclude-regex "$clock_free_tests" || exit_status=1
    run_pytest -c tests/pytest.ini "$@" || exit_status=1
  fi
  # The simulator's fibers cause a fixed warning.
  if grep -r --no-filename --invert-match 'makecontext/swapcontext' "$report_directory"; then
    echo "sanitizer=$sanitizer: FAILED; the reports are in $report_directory"
    exit_status=1
  fi
done
exit "$exit_status"
