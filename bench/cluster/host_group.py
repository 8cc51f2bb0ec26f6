"""Barriers among the hosts of a benchmark, which all run the same program with the same options.

Hosts exchange only measurements, as lines of JSON that pass through host 0.
"""

import contextlib
import hmac
import json
import socket
import time
from typing import Any

PORT = 7399
# Hosts are started by hand or by a parallel shell, and may first have to receive the programs.
CONNECT_TIMEOUT_SECONDS = 300
# An idle host counts as lost after four unanswered probes, which a saturated one still answers.
KEEPALIVE_INTERVAL_SECONDS = 10
KEEPALIVE_PROBE_COUNT = 4


class Link:
    """A connection between host 0 and another host."""

    def __init__(self, connection: socket.socket) -> None:
        self.connection = connection
        self._reader = connection.makefile("rb")
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in (
                (socket.TCP_NODELAY, 1), (socket.TCP_KEEPIDLE, KEEPALIVE_INTERVAL_SECONDS),
                (socket.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS),
                (socket.TCP_USER_TIMEOUT,  # type: ignore[attr-defined]
                 1000 * KEEPALIVE_INTERVAL_SECONDS * (KEEPALIVE_PROBE_COUNT + 1))):
            connection.setsockopt(socket.IPPROTO_TCP, option, value)

    def send_value(self, value: Any) -> None:
        self.connection.sendall(json.dumps(value).encode() + b"\n")

    def receive_value(self) -> Any:
        if not (line := self._reader.readline()):
            raise ConnectionError("the peer closed the connection: see its output")
        return json.loads(line)


class HostGroup:
    """Connects `hosts`, which must all have the same `token`."""

    def __init__(self, hosts: list[str], index: int, token: str, allows_lost_hosts: bool) -> None:
        self.hosts = hosts
        self.index = index
        self._allows_lost_hosts = allows_lost_hosts
        self._links: dict[int, Link] = {}
        if index == 0:
            self._accept_hosts(token)
        else:
            self._connect_to_first_host(token)
        self.local_ip_address: str = next(iter(self._links.values())).connection.getsockname()[0]
        self.wait_for_all()

    def gather_values(self, value: Any, is_shared: bool = True) -> list[Any]:
        """Waits for every host that is not lost, and returns their values in host order.

        Unless `is_shared`, the other hosts than host 0 get an empty list.
        """
        if self.index != 0:
            self._links[0].send_value(value)
            return list(self._links[0].receive_value())
        values = [value]
        for index, link in sorted(self._links.items()):
            try:
                values.append(link.receive_value())
            except OSError as error:
                message = f"host={self.hosts[index]} is lost: {error}"
                if not self._allows_lost_hosts:
                    raise RuntimeError(message) from error
                print(message, flush=True)
                del self._links[index]
        for link in self._links.values():
            with contextlib.suppress(OSError):  # The next receive reports it.
                link.send_value(values if is_shared else [])
        return values

    def share_first_value(self, value: Any) -> Any:
        """Waits for every host, and returns the value of host 0."""
        return self.gather_values(value if self.index == 0 else None)[0]

    def wait_for_all(self) -> None:
        self.gather_values(None)

    def _accept_hosts(self, token: str) -> None:
        with socket.create_server(("", PORT), backlog=len(self.hosts)) as listener:
            listener.settimeout(CONNECT_TIMEOUT_SECONDS)
            while len(self._links) + 1 < len(self.hosts):
                try:
                    link = Link(listener.accept()[0])
                except TimeoutError as error:
                    absent_hosts = [host for index, host in enumerate(self.hosts)
                                    if index != 0 and index not in self._links]
                    raise RuntimeError(f"hosts={absent_hosts} did not connect") from error
                index, peer_token = link.receive_value()
                if not hmac.compare_digest(peer_token, token):
                    raise RuntimeError(f"host_index={index} has other options or another secret")
                self._links[index] = link

    def _connect_to_first_host(self, token: str) -> None:
        deadline_seconds = time.monotonic() + CONNECT_TIMEOUT_SECONDS
        while not self._links:
            try:
                self._links[0] = Link(socket.create_connection((self.hosts[0], PORT)))
            except OSError:
                if time.monotonic() > deadline_seconds:
                    raise
                time.sleep(0.2)
        self._links[0].send_value([self.index, token])
