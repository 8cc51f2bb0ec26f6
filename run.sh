#!/bin/bash
# Usage: ./run.sh [ARGS]
# Installs missing packages, builds build/rangesort and runs it with ARGS, or else runs the demo.
set -euo pipefail
# shellcheck source=scripts/setup.sh
source "$(dirname "$(realpath "$0")")/scripts/setup.sh"

# Standard input and output belong to rangesort.
{
  install_build_dependencies
  build_target build rangesort
} </dev/null >&2

if (($# == 0)); then
  exec "$repository/scripts/demo.sh" "$repository/build/rangesort"
fi
exec "$repository/build/rangesort" "$@"
