#!/bin/bash
# Starts this host's share of a cluster in the background: one server of a distributed MinIO
# store, a coordinator if the host is one of --coordinators, and the workers.
# Needs rangesort, minio, curl and openssl on PATH. See docs/deployment.md.
set -euo pipefail

usage="usage: $0 --directory DIR --coordinators HOST[,HOST]... [--workers N] [--memory SIZE]
         [--bucket NAME] [--this-host NAME] [--store-tls on|off] HOST...
Set RANGESORT_SECRET_FILE, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, alike on all hosts."

declare -A options=([--directory]='' [--coordinators]='' [--workers]=8 [--memory]=256MiB
  [--bucket]=rangesort [--this-host]=$HOSTNAME [--store-tls]=on)
while (($# > 1)) && [[ -n ${options[$1]+known} ]]; do
  options[$1]=$2
  shift 2
done
directory=${options[--directory]}
coordinators=${options[--coordinators]}
if [[ $# == 0 || " $*" == *" -"* || -z $directory || -z $coordinators ||
  ! ${options[--store-tls]} =~ ^(on|off)$ ||
  -z ${RANGESORT_SECRET_FILE:-} || -z ${AWS_ACCESS_KEY_ID:-} || -z ${AWS_SECRET_ACCESS_KEY:-} ]]; then
  echo "$usage" >&2
  exit 2
fi

# MinIO divides the hosts into equal erasure sets of at most 16. It answers 404 for an object that
# is online on fewer than half of a set's drives, so a write may miss at most a quarter of the set.
# The parity enforces that, except that a write always needs a majority. See journal/minio-parity.md.
for ((set_size = 16; $# % set_size != 0; set_size--)); do :; done
if ((set_size == 3 || (set_size == 1 && $# > 1))); then
  echo "host_count=$# gives erasure sets of set_size=$set_size, in which MinIO can lose confirmed" \
    "objects: name 1, 2, or a multiple of a number from 4 to 16 hosts" >&2
  exit 2
fi
parity=$((set_size <= 4 ? set_size / 2 : set_size / 4))

mkdir -p "$directory"
certificates=$(realpath "$directory")/certificates

# Usage: derive_key LABEL. Prints an Ed25519 private key in DER, which the cluster secret determines:
# the fixed PKCS #8 header and 32 bytes.
derive_key() {
  printf '\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20'
  # Like rangesort, ignore how the secret's line ends.
  { echo "rangesort store $1" && tr -d '\r\n' <"$RANGESORT_SECRET_FILE"; } | openssl sha256 -binary
}

# Usage: create_certificates HOST... All hosts derive the same authority, so they trust each other
# without exchanging a file. A running store reloads its certificate, so that is replaced atomically.
create_certificates() (
  names=DNS:localhost,IP:127.0.0.1
  for host; do
    if [[ $host =~ ^[0-9.]+$|: ]]; then names+=,IP:${host//[][]/}; else names+=,DNS:$host; fi
  done
  mkdir -p "$certificates/CAs"
  derive_key authority | openssl req -x509 -key /dev/stdin -keyform DER -days 3650 \
    -subj '/CN=rangesort store authority' -addext keyUsage=critical,keyCertSign \
    -out "$certificates/new.crt"
  mv "$certificates/new.crt" "$certificates/CAs/authority.crt"
  (umask 077 && derive_key server | openssl pkey -inform DER -out "$certificates/new.key")
  mv "$certificates/new.key" "$certificates/private.key"
  derive_key authority | openssl req -x509 -key "$certificates/private.key" -days 3650 \
    -CA "$certificates/CAs/authority.crt" -CAkey /dev/stdin -subj '/CN=rangesort store' \
    -addext basicConstraints=critical,CA:FALSE -addext "subjectAltName=$names" \
    -out "$certificates/new.crt"
  mv "$certificates/new.crt" "$certificates/public.crt"
)

if [[ ${options[--store-tls]} == on ]]; then
  create_certificates "$@"
  scheme=https
  export AWS_CA_BUNDLE=$certificates/CAs/authority.crt CURL_CA_BUNDLE=$certificates/CAs/authority.crt
else
  # For benchmarks on a trusted network: the store then spends no CPU time on encryption, but
  # records pass between hosts in clear text (journal/store-trust.md).
  rm -rf "$certificates"
  scheme=http
fi
export AWS_ENDPOINT_URL=$scheme://127.0.0.1:9000 AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true

# Usage: has_argument NAME ARGUMENT. Tests the first argument of the process in that service's id
# file. A killed process that nobody has reaped keeps its id and name, but has no arguments.
has_argument() {
  local arguments=()
  { mapfile -d '' arguments <"/proc/$(cat "$directory/$1.pid")/cmdline" || true; } 2>/dev/null
  [[ ${arguments[1]-} == "$2" ]]
}

# Usage: check_service NAME. Fails if the service has exited.
check_service() {
  grep -qs '^State:\s*[^Z[:space:]]' "/proc/$(<"$directory/$1.pid")/status" && return
  echo "service=$1 has exited. $directory/$1.log ends with:" >&2
  tail -n 3 "$directory/$1.log" >&2
  exit 1
}

# Usage: start_service NAME COMMAND... Does nothing if the service is running.
declare -A log_sizes # Of the services that this run has started, before their start.
start_service() {
  local pid_path
  pid_path=$(realpath "$directory")/$1.pid
  # After a reboot, the recorded id may be that of another service of the same program.
  if has_argument "$1" "$3"; then return; fi
  rm -f "$pid_path"
  log_sizes[$1]=$(stat --format %s "$directory/$1.log" 2>/dev/null || echo 0)
  start-stop-daemon --start --oknodo --quiet --background --make-pidfile --chdir "$PWD" \
    --pidfile "$pid_path" --output "$(realpath "$directory")/$1.log" \
    --name "$2" --startas "$(realpath "$(command -v "$2")")" -- "${@:3}"
}

# Usage: wait_for_service NAME LOG_TEXT. Workers join only a leader, whose host may start later, so
# a service that is still running after the timeout counts as started.
wait_for_service() {
  local deadline_seconds=$((SECONDS + 30))
  while [[ -v log_sizes[$1] ]] && ((SECONDS < deadline_seconds)) &&
    ! grep -aqF "$2" < <(tail -c "+$((${log_sizes[$1]} + 1))" "$directory/$1.log"); do
    check_service "$1"
    sleep 0.1
  done
  check_service "$1"
}

create_bucket() {
  local http_status
  http_status=$(curl --silent --max-time 10 --output /dev/null --write-out '%{http_code}' \
    --request PUT --aws-sigv4 "aws:amz:$AWS_REGION:s3" --config - \
    --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$AWS_ENDPOINT_URL/${options[--bucket]}" \
    <<<"user = $AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY")
  [[ $http_status == 200 || $http_status == 409 ]]
}

endpoints=()
for host; do endpoints+=("$scheme://$host:9000$(realpath "$directory")/store"); done
# MINIO_CI_CD permits a directory on the root file system. --no-compat omits an MD5 of each upload.
# Without `capacity`, MinIO raises the parity during an outage, and accepts writes on any majority.
# MINIO_CONN_USER_TIMEOUT=3s in the caller's environment shortens the store's stall after the loss of
# a host from 30 s to 10 s. It is not set here: a brief partition then costs the read quorum, without
# which MinIO before October 2025 ignores If-None-Match. See journal/fault-costs.md.
MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_CI_CD=on \
  MINIO_STORAGE_CLASS_STANDARD=EC:$parity MINIO_STORAGE_CLASS_OPTIMIZE=capacity \
  MINIO_UPDATE=off MINIO_BROWSER=off MINIO_CALLHOME_ENABLE=off \
  start_service store minio --no-compat server --address :9000 --certs-dir "$certificates" \
  "${endpoints[@]}"
until create_bucket; do
  check_service store
  if ((SECONDS > 300)); then
    echo "the store is not ready after $SECONDS s: see $directory/store.log" >&2
    exit 1
  fi
  sleep 2
done

if [[ ,$coordinators, == *,"${options[--this-host]}",* ]]; then
  # Every coordinator starts as a standby, so that a rebooted host does not displace the leader.
  start_service coordinator rangesort coordinator --standby --listen 0.0.0.0:7400 \
    --state "s3://${options[--bucket]}/state"
  wait_for_service coordinator 'coordinator listening'
fi
if [[ ${options[--workers]} != 0 ]]; then
  start_service workers rangesort cluster --directory "$directory/workers" \
    --coordinator "${coordinators//,/:7400,}:7400" --workers "${options[--workers]}" \
    --memory "${options[--memory]}" --first-worker-port 7401
  wait_for_service workers 'cluster ready'
fi
for service in "${!log_sizes[@]}"; do check_service "$service"; done
echo "export AWS_ENDPOINT_URL=$AWS_ENDPOINT_URL${AWS_CA_BUNDLE:+ AWS_CA_BUNDLE=$(printf %q "$AWS_CA_BUNDLE")}"
