#!/bin/bash
# Usage: tests/fuzz/run.sh SECONDS
# Runs all fuzzers concurrently for SECONDS, under AddressSanitizer and UndefinedBehaviorSanitizer.
# With 0, only builds them. Corpora, logs and failing inputs stay in build-fuzz/results/.
# To reproduce a failure, run build-fuzz/tests/fuzz/NAME with the failing input's path.
set -euo pipefail
if [[ $# -ne 1 || ! $1 =~ ^(0|[1-9][0-9]*)$ ]]; then
  echo "Usage: $0 SECONDS" >&2
  exit 2
fi
cd "$(dirname "$(realpath "$0")")/../.."
source scripts/setup.sh
install_packages "${build_packages[@]}" libgtest-dev libgmock-dev clang-14 libclang-rt-14-dev

mapfile -t names < <(basename --suffix=.cc tests/fuzz/*_fuzzer.cc)
cmake -B build-fuzz -G Ninja -DCMAKE_CXX_COMPILER=clang++-14 \
  -DCMAKE_CXX_FLAGS_RELEASE='-O1 -DNDEBUG -fsanitize=fuzzer-no-link' \
  -DRANGESORT_SANITIZER=address,undefined -DRANGESORT_BUILD_TESTS=ON -DRANGESORT_LINK_FUZZERS=ON
cmake --build build-fuzz --target "${names[@]}"
(($1 > 0)) || exit 0

declare -A process_ids
for name in "${names[@]}"; do
  results=build-fuzz/results/$name
  mkdir -p "$results/corpus"
  [[ ! -d tests/fuzz/seeds/$name ]] || cp "tests/fuzz/seeds/$name"/* "$results/corpus"
  "build-fuzz/tests/fuzz/$name" -max_total_time="$1" -timeout=20 -artifact_prefix="$results/" \
    "$results/corpus" &>"$results/log" &
  process_ids[$name]=$!
done

exit_status=0
for name in "${names[@]}"; do
  if wait "${process_ids[$name]}"; then
    echo "$name: $(grep DONE "build-fuzz/results/$name/log")"
  else
    echo "$name: FAILED; see build-fuzz/results/$name/log"
    exit_status=1
  fi
done
exit "$exit_status"
