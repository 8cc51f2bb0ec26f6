#!/bin/bash
# Usage: run_seeds.sh [SEED_COUNT [FIRST_SEED]]
# Runs the simulator, which ./test.sh builds, on all cores. SEED_COUNT is rounded up to 100s.
set -euo pipefail
seed_count=${1:-100000}
first_seed=${2:-1}
simulator=$(dirname "$0")/../../build/tests/simulation/simulator
seq "$first_seed" 100 $((first_seed + seed_count - 1)) |
  xargs -P "$(nproc)" -I SEED "$simulator" --seed SEED --count 100 |
  awk -F '[= ]' '/^FAILED/ { print; ++failure_count } /^seed_count/ { seed_count += $2 }
    END { printf "seed_count=%d failure_count=%d\n", seed_count, failure_count }'
