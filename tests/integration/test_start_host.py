"""deploy/start_host.sh on two hosts, which are network and mount namespaces joined by one link."""

import contextlib
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.cluster import BINARY, REPOSITORY
from support.namespace import Namespace
from support.process import TIMEOUT_SECONDS, wait_until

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


def prepare_hosts(cluster, *options):
    """Returns functions that run a command, and start_host.sh, on the host with an index."""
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

    return run_on_host, start_host


@pytest.mark.parametrize("options, is_encrypted", [((), True), (("--store-tls", "off"), False)],
                         ids=["default", "off"])
def test_store_traffic_is_encrypted_unless_turned_off(cluster, minio_server, options, is_encrypted):
    run_on_host, start_host = prepare_hosts(cluster, *options)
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


def test_workers_start_although_the_coordinator_has_their_former_id(cluster, minio_server):
    _, start_host = prepare_hosts(cluster)
    with ThreadPoolExecutor() as executor:
        list(executor.map(start_host, (0, 1)))
    directory = cluster.directory / HOSTS[0]

    def read_pids():
        return {path.stem: int(path.read_text()) for path in directory.glob("*.pid")}

    def read_arguments(pid):
        with contextlib.suppress(OSError):
            return Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1:]

    wait_until(lambda: "cluster ready" in (directory / "workers.log").read_text(), "workers join")
    pids = read_pids()
    start_host(0)
    assert read_pids() == pids

    os.kill(pids["workers"], signal.SIGTERM)
    wait_until(lambda: not read_arguments(pids["workers"]), "the workers stop")
    (directory / "workers.pid").write_text(f"{pids['coordinator']}\n")
    start_host(0)
    assert read_pids()["workers"] != pids["coordinator"] == read_pids()["coordinator"]
    wait_until(lambda: (directory / "workers.log").read_text().count("cluster ready") == 2,
               "the new workers join")


def test_workers_that_exit_at_once_fail_the_script(cluster, minio_server, capfd):
    _, start_host = prepare_hosts(cluster, "--memory", "8MiB")
    with ThreadPoolExecutor() as executor:
        errors = [start.exception() for start in [executor.submit(start_host, 0),
                                                  executor.submit(start_host, 1)]]
    assert [error and error.returncode for error in errors] == [1, 1]
    assert capfd.readouterr().err.count("below the minimum") == 2


@pytest.mark.parametrize("host_count", [3, 17, 51])
def test_host_count_without_a_safe_parity_is_refused(cluster, host_count):
    directory = cluster.directory / "host"
    result = subprocess.run(
        [*cluster.enter_context(Namespace("net")).prefix, REPOSITORY / "deploy/start_host.sh",
         "--directory", directory, "--coordinators", "none",
         *(f"192.0.2.{index + 1}" for index in range(host_count))],
        env={**cluster.environment, "AWS_ACCESS_KEY_ID": "freight", "AWS_SECRET_ACCESS_KEY": "x"},
        capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 2 and "can lose confirmed objects" in result.stderr
    assert not directory.exists()
