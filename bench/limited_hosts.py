"""Hosts with limited links on one machine. Each is a worker in a network namespace of its own.

The caller's namespace routes between them, and has the store and the coordinator. A host has a
limited link for data, and an unlimited one to the coordinator.
"""

import contextlib
import itertools
import os
import re
import shutil
import subprocess
import sys
import threading
from pathlib import Path

from machine import run_command

STORE_IP = "10.0.0.1"
COORDINATOR_IP = "10.0.0.2"
NAMESPACE_VARIABLE = "RANGESORT_BENCH_NAMESPACE"


def enter_router_namespace() -> None:
    """Restarts this program in a private network namespace, which needs no root."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv])
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    # Without the last route, the peers of a lost host would get an ICMP error.
    run_command(["ip", "-batch", "-"], input=f"""link set lo up
        address add {STORE_IP}/32 dev lo
        address add {COORDINATOR_IP}/32 dev lo
        route add blackhole 10.0.0.0/8
        """)


class Host:
    _indexes = itertools.count()
    _index_lock = threading.Lock()

    def __init__(self, worker_command: list[object], directory: Path, link_mbit: int) -> None:
        with self._index_lock:
            self._index = index = next(self._indexes)
        data_ip, control_ip = (f"10.{net}.{index // 250}.{index % 250 + 1}" for net in (1, 2))
        self._scratch_directory = directory / f"scratch-{index}"
        self._log_path = directory / f"worker-{index}.log"
        limit = f"root tbf rate {link_mbit}mbit burst 64kb latency 40ms"
        script = f"""set -e; echo ready; read line; hostname host-{index}
            ip link set lo up; ip link set data up; ip link set control up
            ip address add {data_ip} peer {STORE_IP} dev data
            ip address add {control_ip} peer {COORDINATOR_IP} dev control
            ip route add default via {STORE_IP}; tc qdisc add dev data {limit}; exec "$@" """
        with open(self._log_path, "w") as log:
            self._process = subprocess.Popen(
                ["unshare", "--net", "--uts", "sh", "-c", script, "sh", *map(str, worker_command),
                 "--listen", f"{data_ip}:7401", "--scratch", str(self._scratch_directory)],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True)
        assert self._process.stdout is not None and self._process.stdin is not None
        self._process.stdout.readline()
        run_command(["ip", "-batch", "-"], input="".join(
            f"""link add {name}{index} up type veth peer name {name} netns {self._process.pid}
            route add {ip_address} dev {name}{index}
            """ for name, ip_address in (("data", data_ip), ("control", control_ip))))
        run_command(["tc", "qdisc", "add", "dev", f"data{index}", *limit.split()])
        self._process.stdin.write("\n")
        self._process.stdin.flush()

    def find_worker_id(self) -> str | None:
        match = re.search(r"worker_started worker_id=(\S+)", self._log_path.read_text())
        return match[1] if match else None

    def measure_scratch_bytes(self) -> int:
        return sum(path.stat().st_size for path in self._scratch_directory.rglob("*.run"))

    def destroy(self, is_silent: bool = False) -> None:
        """Kills the worker and deletes its disk. If `is_silent`, no packet tells its peers."""
        if is_silent:
            with contextlib.suppress(RuntimeError):  # A drained worker's namespace is gone.
                run_command(["ip", "-batch", "-"], input=f"""link set data{self._index} down
                    link set control{self._index} down
                    """)
        self._process.kill()
        self._process.communicate()
        shutil.rmtree(self._scratch_directory, ignore_errors=True)
