"""`--max-bad-files` leaves out an intact file while MinIO lacks the read quorum for it.

The file is uploaded while one of four servers is down. That server returns just after two others
have stopped. MinIO then lists the file, but answers 404 for it, until the others return. The
control has all servers up during the upload. Needs root, because MinIO in a container refuses
loopback addresses for its peers.
"""
# mark: large

import contextlib
import ctypes
import json
import subprocess
import time

import boto3
from botocore.config import Config

from common import IS_CONTROL, SetupError, wait_until
from workspace import (KEY_OPTIONS, LOCAL_OPTIONS, kill_process_tree, make_records, run_check,
                       run_tool)

CLONE_NEWNET = 0x40000000
HOST = "192.0.2.1"
CREDENTIAL = "administrator"


def start_server(workspace, index):
    drive_urls = [f"http://{HOST}:{9000 + other}{workspace.directory}/drive-{other}"
                  for other in range(4)]
    return workspace.start_process(
        f"minio-{index}", "server", "--address", f"{HOST}:{9000 + index}", *drive_urls,
        program="minio",
        variables={"MINIO_ROOT_USER": CREDENTIAL, "MINIO_ROOT_PASSWORD": CREDENTIAL,
                   "MINIO_BROWSER": "off", "MINIO_UPDATE": "off", "MINIO_CI_CD": "on"})


def repeat_request(send_request, **parameters):
    def try_request():
        try:
            send_request(Bucket="freight", **parameters)
        except Exception:
            return False
        return True

    wait_until(try_request, "the store accepts the request", 40)


def check_quorum_loss(workspace):
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise SetupError("a network namespace needs root")
    run_tool("ip", "link", "set", "lo", "up")
    run_tool("ip", "address", "add", f"{HOST}/32", "dev", "lo")
    servers = [start_server(workspace, index) for index in range(4)]
    endpoint = f"http://{HOST}:9003"
    client = boto3.client("s3", endpoint_url=endpoint, region_name="us-east-1",
                          aws_access_key_id=CREDENTIAL, aws_secret_access_key=CREDENTIAL,
                          config=Config(retries={"max_attempts": 0}, proxies={}))
    repeat_request(client.create_bucket)
    time.sleep(5)  # Until all four servers are connected.
    workspace.environment |= {"AWS_ENDPOINT_URL": endpoint, "AWS_ALLOW_HTTP": "true",
                              "AWS_ACCESS_KEY_ID": CREDENTIAL, "AWS_SECRET_ACCESS_KEY": CREDENTIAL}
    repeat_request(client.put_object, Key="scans/a.dat", Body=b"".join(make_records(1)))
    if not IS_CONTROL:
        kill_process_tree(servers[0])
        time.sleep(1)
    repeat_request(client.put_object, Key="scans/b.dat", Body=b"".join(make_records(2)))
    for server in servers[:3]:
        kill_process_tree(server)
    start_server(workspace, 0)
    repeat_request(client.get_object, Key="scans/a.dat")

    process = workspace.start_process("sort", "sort", "--input", "s3://freight/scans", "--output",
                                      "sorted", "--max-bad-files", 10, *KEY_OPTIONS, *LOCAL_OPTIONS)
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(timeout=15)
    for index in (1, 2):
        start_server(workspace, index)
    repeat_request(client.get_object, Key="scans/b.dat")
    if process.wait(timeout=40) != 0:
        return False, f"the sort has exit_status={process.returncode}"
    record_count = len(workspace.read_records("sorted"))
    manifest = json.loads((workspace.directory / "sorted/_manifest.json").read_text())
    causes = [file["message"] for file in manifest.get("omitted_files", [])]
    return record_count < 1000, (
        f"exit_status=0 with record_count={record_count} of 1000, and both files are intact; "
        f"omitted_files={causes}")


run_check(check_quorum_loss)
