#!/bin/bash
# Starts this host's share of a cluster in the background: one server of a distributed MinIO
# store, a coordinator if the host is one of --coordinators, and the workers.
# Needs rangesort, minio and curl on PATH. See docs/deployment.md.
set -euo pipefail

usage="usage: $0 --directory DIR --coordinators HOST[,HOST]... [--workers N] [--memory SIZE]
         [--bucket NAME] [--this-host NAME] HOST...
Set RANGESORT_SECRET_FILE, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, alike on all hosts."

declare -A options=([--directory]='' [--coordinators]='' [--workers]=8 [--memory]=256MiB
  [--bucket]=rangesort [--this-host]=$HOSTNAME)
while (($# > 1)) && [[ -n ${options[$1]+known} ]]; do
  options[$1]=$2
  shift 2
done
directory=${options[--directory]}
coordinators=${options[--coordinators]}
if [[ $# == 0 || " $*" == *" -"* || -z $directory || -z $coordinators ||
  -z ${RANGESORT_SECRET_FILE:-} || -z ${AWS_ACCESS_KEY_ID:-} || -z ${AWS_SECRET_ACCESS_KEY:-} ]]; then
  echo "$usage" >&2
  exit 2
fi
export AWS_ENDPOINT_URL=http://127.0.0.1:9000 AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true
mkdir -p "$directory"

# Usage: start_service NAME COMMAND... Does nothing if the service is running.
start_service() {
  start-stop-daemon --start --oknodo --quiet --background --make-pidfile --chdir "$PWD" \
    --pidfile "$(realpath "$directory")/$1.pid" --output "$(realpath "$directory")/$1.log" \
    --name "$2" --startas "$(realpath "$(command -v "$2")")" -- "${@:3}"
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
for host; do endpoints+=("http://$host:9000$(realpath "$directory")/store"); done
# MINIO_CI_CD permits a directory on the root file system. --no-compat omits an MD5 of each upload.
MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_CI_CD=on \
  MINIO_UPDATE=off MINIO_BROWSER=off MINIO_CALLHOME_ENABLE=off \
  start_service store minio --no-compat server --address :9000 "${endpoints[@]}"
until create_bucket; do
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
fi
if [[ ${options[--workers]} != 0 ]]; then
  start_service workers rangesort cluster --directory "$directory/workers" \
    --coordinator "${coordinators//,/:7400,}:7400" --workers "${options[--workers]}" \
    --memory "${options[--memory]}" --first-worker-port 7401
fi
