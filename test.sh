#!/bin/bash
# Usage: ./test.sh [PYTEST_ARGS]
# Installs missing packages, builds, and runs all tests, or only those that PYTEST_ARGS select.
set -euo pipefail
cd "$(dirname "$(realpath "$0")")"
source scripts/setup.sh

# shellcheck disable=SC2119
install_test_dependencies
install_arrow_python arrow
install_reproduction_tools
install_earlier_releases
build_target build all -DRANGESORT_BUILD_TESTS=ON
if (($# == 0)); then
  run_unit_tests build
  set -- tests
fi
run_pytest -c tests/pytest.ini "$@"
