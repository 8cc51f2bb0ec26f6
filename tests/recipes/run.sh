#!/bin/bash
# Usage: tests/recipes/run.sh [PYTEST_ARGS]
# Runs all recipes of docs/analysis.md. Their packages take over a gigabyte, so ./test.sh runs only
# the one that needs nothing but pyarrow.
set -euo pipefail
cd "$(dirname "$(realpath "$0")")/../.."
source scripts/setup.sh

# shellcheck disable=SC2119
install_test_dependencies
install_arrow_python recipes python-duckdb polars pyspark openjdk=17
build_target build rangesort
run_pytest -c tests/pytest.ini -m '' tests/recipes "$@"
