"""Network namespaces: a distributed MinIO, and hosts on one bridge."""

import contextlib
import ctypes
import os
import random
import time
from pathlib import Path

from common import SetupError, wait_until
from workspace import run_tool

CLONE_NEWNET = 0x40000000


def enter_network_namespace():
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise SetupError("a network namespace needs root")
    run_tool("ip", "link", "set", "lo", "up")


class MinioCluster:
    """Distributed MinIO with one drive for each server, and the bucket `freight`.

    Needs root, because MinIO in a container refuses loopback addresses for its peers.
    """

    HOST = "192.0.2.1"
    CREDENTIAL = "administrator"
    BUCKET = "freight"

    def __init__(self, workspace, server_count):
        enter_network_namespace()
        run_tool("ip", "address", "add", f"{self.HOST}/32", "dev", "lo")
        self.workspace = workspace
        self.server_count = server_count
        self.processes = {}
        self.start_servers(*range(server_count))
        self.use_server(server_count - 1)
        wait_until(self.try_create_bucket, "the bucket exists")
        self.wait_for_drives()

    def try_create_bucket(self):
        """A failed request may have created it."""
        with contextlib.suppress(Exception):
            self.client.create_bucket(Bucket=self.BUCKET)
        with contextlib.suppress(Exception):
            return self.client.head_bucket(Bucket=self.BUCKET)

    def get_endpoint(self, index):
        return f"http://{self.HOST}:{9000 + index}"

    def use_server(self, index):
        """Later commands and requests go to this server."""
        import boto3
        from botocore.config import Config
        self.client = boto3.client(
            "s3", endpoint_url=self.get_endpoint(index), region_name="us-east-1",
            aws_access_key_id=self.CREDENTIAL, aws_secret_access_key=self.CREDENTIAL,
            config=Config(retries={"max_attempts": 0}, proxies={}, read_timeout=10))
        self.workspace.environment |= {
            "AWS_ENDPOINT_URL": self.get_endpoint(index), "AWS_ALLOW_HTTP": "true",
            "AWS_ACCESS_KEY_ID": self.CREDENTIAL, "AWS_SECRET_ACCESS_KEY": self.CREDENTIAL}

    def start_servers(self, *indexes):
        drive_urls = [f"{self.get_endpoint(index)}{self.workspace.directory}/drive-{index}"
                      for index in range(self.server_count)]
        for index in indexes:
            self.processes[index] = self.workspace.start_process(
                f"minio-{index}", "--no-compat", "server", "--address",
                f"{self.HOST}:{9000 + index}", *drive_urls, program="minio",
                variables={"MINIO_ROOT_USER": self.CREDENTIAL, "MINIO_CI_CD": "on",
                           "MINIO_ROOT_PASSWORD": self.CREDENTIAL, "MINIO_BROWSER": "off",
                           "MINIO_UPDATE": "off", "GOMAXPROCS": "2"})

    def kill_servers(self, *indexes):
        processes = [self.processes.pop(index) for index in indexes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def end_outage(self, *indexes):
        """MinIO tries once to heal a new object. After that, only a read or its scanner does."""
        time.sleep(6)
        self.start_servers(*indexes)
        self.wait_for_drives()
        time.sleep(15)

    def wait_for_drives(self, timeout_seconds=60):
        """Waits until a new object reaches the drive of each running server."""
        def has_reached_all_drives():
            key = f"probe/{random.getrandbits(64):x}"
            with contextlib.suppress(Exception):
                self.client.put_object(Bucket=self.BUCKET, Key=key, Body=b"probe")
                if set(self.list_drives(key)) >= set(self.processes):
                    return True
            time.sleep(0.2)
            return False

        wait_until(has_reached_all_drives, "all running servers take writes", timeout_seconds)

    def list_drives(self, key):
        """Returns the indexes of the drives that hold a shard of the object."""
        return [index for index in range(self.server_count)
                if (self.workspace.directory / f"drive-{index}" / self.BUCKET / key /
                    "xl.meta").exists()]

    def repeat_request(self, operation, **parameters):
        def try_request():
            with contextlib.suppress(Exception):
                return getattr(self.client, operation)(Bucket=self.BUCKET, **parameters)

        return wait_until(try_request, f"the store accepts operation={operation}")


class HostNetwork:
    """Network namespaces on one bridge, at whose address the coordinator listens. Needs root."""

    BRIDGE_ADDRESS = "192.0.2.1"

    def __init__(self, workspace):
        enter_network_namespace()
        run_tool("ip", "link", "add", "bridge0", "type", "bridge")
        run_tool("ip", "address", "add", f"{self.BRIDGE_ADDRESS}/24", "dev", "bridge0")
        run_tool("ip", "link", "set", "bridge0", "up")
        secret_path = workspace.directory / "secret"
        secret_path.touch(0o600)
        secret_path.write_text(os.urandom(16).hex())
        workspace.environment |= {"RANGESORT_SECRET_FILE": str(secret_path),
                                  "RANGESORT_COORDINATOR": f"{self.BRIDGE_ADDRESS}:7400"}
        self.workspace = workspace
        self.prefixes = []

    def add_host(self):
        """Returns the index of a new host."""
        index = len(self.prefixes)
        holder = self.workspace.start_process("host", "--net", "--uts", "sleep", "infinity",
                                              program="unshare")
        wait_until(lambda: Path(f"/proc/{holder.pid}/comm").read_text() == "sleep\n", "unshare")
        prefix = ["nsenter", "--target", holder.pid, "--net", "--uts"]
        run_tool("ip", "link", "add", f"host{index}", "type", "veth", "peer", "name", "eth0",
                 "netns", holder.pid)
        run_tool("ip", "link", "set", f"host{index}", "master", "bridge0", "up")
        run_tool(*prefix, "sh", "-ec", f"hostname host{index}; ip link set lo up; ip link set eth0 "
                 f"up; ip address add 192.0.2.{10 + index}/24 dev eth0")
        self.prefixes.append(prefix)
        return index

    def start_worker(self, index, *options):
        return self.workspace.start_process(
            f"worker-{index}", "worker", "--scratch", f"worker-{index}", "--memory", "32MiB",
            "--coordinator", self.workspace.environment["RANGESORT_COORDINATOR"], "--listen",
            f"192.0.2.{10 + index}:7401", *options, prefix=self.prefixes[index])

    def filter_packets(self, index, hook, rule):
        run_tool(
            *self.prefixes[index], "nft", "add table inet faults; add chain inet faults "
            f"{hook} {{ type filter hook {hook} priority 0; }}; add rule inet faults {hook} {rule}")

    def clear_filter(self, index):
        run_tool(*self.prefixes[index], "nft", "flush", "ruleset")
