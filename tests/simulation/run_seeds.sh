#!/bin/bash
# Usage: run_seeds.sh [SEED_COUNT [FIRST_SEED [PROCESS_COUNT]]]
# Runs the simulator, which ./test.sh builds, by default on all cores. SEED_COUNT is rounded up to
# 100s. Prints each failed seed and the totals. Fails unless every seed ran and passed.
set -euo pipefail
seed_count=${1:-100000}
first_seed=${2:-1}
simulator=$(dirname "$0")/../../build/tests/simulation/simulator
# shellcheck disable=SC2016 # awk expands the fields.
sum_totals='
  /^FAILED/ { print; fflush() }
  /^seed_count/ { for (i = 1; i < NF; i += 2) { names[i] = $i; totals[i] += $(i + 1) } }
  END { for (i = 1; i in names; i += 2) printf "%s=%d ", names[i], totals[i]; print "" }'
seq "$first_seed" 100 $((first_seed + seed_count - 1)) |
  xargs -P "${3:-$(nproc)}" -I SEED "$simulator" --seed SEED --count 100 |
  awk -F '[= ]' "$sum_totals"
