#!/bin/bash
# Usage: scripts/sanitize.sh [PYTEST_ARGS]
# Runs the unit tests, and all tests on processes or those that PYTEST_ARGS select, under
# AddressSanitizer with UndefinedBehaviorSanitizer and then under ThreadSanitizer. A report from any
# process is a failure. SANITIZERS=thread or SANITIZERS=address,undefined selects one of the two.
set -euo pipefail
cd "$(dirname "$(realpath "$0")")/.."
source scripts/setup.sh

# shellcheck disable=SC2119
install_test_dependencies
install_arrow_python arrow
# Packages need the static binary, which sanitizers do not support.
(($# > 0)) || set -- tests --ignore tests/integration/test_packaging.py

exit_status=0
for sanitizer in ${SANITIZERS:-address,undefined thread}; do
  directory=build-${sanitizer%,*}
  build_target "$directory" all -DRANGESORT_BUILD_TESTS=ON -DRANGESORT_SANITIZER="$sanitizer" \
    -DCMAKE_CXX_FLAGS_RELEASE=-O1
  report_directory=$repository/$directory/reports
  rm -rf "$report_directory"
  mkdir "$report_directory"
  export RANGESORT_BINARY=$repository/$directory/rangesort RANGESORT_TEST_SANITIZER=$sanitizer \
    ASAN_OPTIONS="log_path='$report_directory/address':detect_stack_use_after_return=1" \
    UBSAN_OPTIONS="log_path='$report_directory/undefined':print_stacktrace=1" \
    TSAN_OPTIONS="log_path='$report_directory/thread':atexit_sleep_ms=0"
  TSAN_OPTIONS+=":suppressions='$repository/scripts/tsan_suppressions.txt'"
  # ThreadSanitizer omits the tests that start no thread.
  [[ $sanitizer == thread ]] && excluded_tests='^(sort|scheduler|simulation)/' || excluded_tests='^$'
  run_unit_tests "$directory" --exclude-regex "$excluded_tests" || exit_status=1
  run_pytest -c tests/pytest.ini "$@" || exit_status=1
  # The simulator's fibers cause a fixed warning.
  if grep -r --no-filename --invert-match 'makecontext/swapcontext' "$report_directory"; then
    echo "sanitizer=$sanitizer: FAILED; the reports are in $report_directory"
    exit_status=1
  fi
done
exit "$exit_status"
