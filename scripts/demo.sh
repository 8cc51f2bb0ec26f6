#!/bin/bash
# Usage: demo.sh RANGESORT_BINARY [SIZE]
# Sorts scan events on a local cluster that loses a worker and its scratch data, then verifies.
set -euo pipefail

rangesort=$1
size=${2:-500MB}
worker_count=4
directory=$(mktemp -d -t rangesort-demo.XXXXXX)

stop_cluster() {
  local process_id
  for process_id in $(jobs -pr); do kill "$process_id" 2>/dev/null || true; done
  wait
  rm -rf "$directory"
}
trap stop_cluster EXIT

print_step() {
  printf '\n== %s\n' "$1"
}

wait_until() {
  local deadline_seconds=$((SECONDS + 60))
  until "$@"; do
    if ((SECONDS > deadline_seconds)); then
      echo "timeout: $*" >&2
      tail "$directory"/*.log >&2
      exit 1
    fi
    sleep 0.05
  done
}

have_workers_joined() {
  [[ $("$rangesort" workers --coordinator "$address" | grep -cw alive) == "$worker_count" ]]
}

start_worker() {
  "$rangesort" worker --coordinator "$address" --scratch "$directory/scratch-$1" --memory 64MiB \
    2>"$directory/worker-$1.log" &
}

print_step "Generating $size of scan events"
"$rangesort" generate --output "$directory/scans" --size "$size"

print_step "Starting a coordinator and $worker_count workers with 64 MiB of memory each"
export RANGESORT_SECRET_FILE=$directory/secret
(umask 077 && head -c 32 /dev/urandom | base64 >"$RANGESORT_SECRET_FILE")
"$rangesort" coordinator --state "$directory/state" --listen 127.0.0.1:0 \
  --address-file "$directory/address" 2>"$directory/coordinator.log" &
wait_until test -s "$directory/address"
address=$(head -n 1 "$directory/address")
# The fault point sends SIGKILL at the same step of the job on a machine of any speed.
RANGESORT_FAULTS=reduce.start=kill start_worker 0
killed_worker_pid=$!
for ((index = 1; index < worker_count; ++index)); do start_worker "$index"; done
wait_until have_workers_joined

print_step "Sorting; worker 0 gets SIGKILL when the reduce phase starts"
"$rangesort" submit --coordinator "$address" --input "$directory/scans" \
  --output "$directory/sorted" --key parcel_id=0:20,scan_time=20:8:int-be --stable --ranges 8 &
client_pid=$!
exit_status=0
wait -n "$killed_worker_pid" "$client_pid" 2>/dev/null || exit_status=$?
if ((exit_status != 128 + 9)); then
  echo "exit_status=$exit_status: the job or worker 0 ended before the SIGKILL" >&2
  exit 1
fi
rm -rf "$directory/scratch-0"
print_step "Worker 0 was killed and its scratch directory deleted; the job continues"
wait "$client_pid"

print_step "Verifying the output against the input"
"$rangesort" verify "$directory/sorted"
