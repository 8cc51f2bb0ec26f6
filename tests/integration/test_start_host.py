"""deploy/start_host.sh on two hosts, which are network and mount namespaces joined by one link."""

import contextlib
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import BINARY, REPOSITORY
from support.namespace import Namespace
from support.process import TIMEOUT_SECONDS

HOSTS = ("192.0.2.1", "192.0.2.2")


def create_hosts(cluster, directory):
    """Returns the command prefix of each host, on which `directory` is private."""
    first = cluster.enter_context(Namespace("net"))
    networks = [first, cluster.enter_context(Namespace("net", parent=first))]
    first.run_command("ip", "link", "add", "link0", "type", "veth", "peer", "link0", "netns",
                      networks[1].pid)
    hosts = []
    for address, network in zip(HOSTS, networks):
        network.run_command("sh", "-c", f"ip address add {address}/24 dev link0 && "
                                        "ip link set link0 up && ip link set lo up")
        mounts = cluster.enter_context(Namespace("mount", parent=network))
        private_directory = cluster.directory / address
        private_directory.mkdir()
        mounts.run_command("mount", "--bind", private_directory, directory)
        cluster.callback(stop_services, private_directory)
        hosts.append((*mounts.prefix, "--net"))
    return hosts


def stop_services(directory):
    for path in directory.glob("*.pid"):
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(path.read_text()), signal.SIGKILL)


@pytest.mark.parametrize("options, is_encrypted", [((), True), (("--store-tls", "off"), False)],
                         ids=["default", "off"])
def test_store_traffic_is_encrypted_unless_turned_off(cluster, minio_server, options, is_encrypted):
    directory = cluster.directory / "host"
    directory.mkdir()
    prefixes = create_hosts(cluster, directory)
    environment = {
        **{name: value for name, value in cluster.environment.items()
           if "proxy" not in name.lower()},
        "AWS_ACCESS_KEY_ID": "freight", "AWS_SECRET_ACCESS_KEY": "test-password",
        "PATH": f"{BINARY.parent}:{os.environ['PATH']}:/usr/sbin:/sbin", "GOMAXPROCS": "2"}

    def run_on_host(index, *command):
        return subprocess.run([*prefixes[index], *command], env=environment, text=True, check=True,
                              stdout=subprocess.PIPE, timeout=TIMEOUT_SECONDS).stdout

    def start_host(index):
        return run_on_host(index, REPOSITORY / "deploy/start_host.sh", "--directory", directory,
                           "--coordinators", HOSTS[0], "--this-host", HOSTS[index], "--workers",
                           "1", "--memory", "96MiB", *options, *HOSTS)

    with ThreadPoolExecutor() as executor:
        exports, _ = executor.map(start_host, (0, 1))
    run_on_host(1, "bash", "-ec", exports + f"""
        rangesort generate --output s3://rangesort/scans --size 1MB
        rangesort submit --coordinator {HOSTS[0]}:7400 --input s3://rangesort/scans \\
            --output s3://rangesort/sorted --key 0:20
        rangesort verify s3://rangesort/sorted""")
    plain_status = run_on_host(0, "curl", "--silent", "--output", "/dev/null", "--write-out",
                               "%{http_code}", f"http://{HOSTS[1]}:9000/minio/health/live")
    assert plain_status == ("400" if is_encrypted else "200")
