"""A merge to S3 on workers of 16 MiB downloads its input many times.

Correct: the job downloads at most 4 times the input, which includes reading the output back.
--control gives the workers 256 MiB.
"""

import contextlib
import json
import random
import socket
import subprocess
import threading

from common import start_store
from harness import run_script

OUTPUT_COUNT, RECORD_COUNT, RECORD_SIZE, MAX_DOWNLOAD_RATIO = 20, 60_000, 64, 4


class CountingProxy:
    """Forwards TCP connections to `target_port`, and counts the bytes of the replies."""

    def __init__(self, target_port):
        self.target_port, self.reply_bytes, self.lock = target_port, 0, threading.Lock()
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=512)
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            server = socket.create_connection(("127.0.0.1", self.target_port))
            for arguments in ((client, server, False), (server, client, True)):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    def forward_bytes(self, source, target, is_reply):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                with self.lock:
                    self.reply_bytes += len(data) * is_reply
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)


@contextlib.contextmanager
def start_minio(workspace):
    """Yields the port of a server that has the bucket `data`."""
    with contextlib.ExitStack() as stack:
        def start_process(*command):
            process = stack.enter_context(subprocess.Popen(
                command, env=workspace.environment, stdout=subprocess.DEVNULL))
            stack.callback(process.kill)

        client = start_store(start_process, workspace.environment, "data")
        yield int(client.meta.endpoint_url.rpartition(":")[2])


def check_behaviour(workspace, is_control):
    layout, generator = ("--record-size", RECORD_SIZE, "--key", "0:12"), random.Random(5)
    with start_minio(workspace) as port:
        proxy = CountingProxy(port)
        workspace.environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{proxy.port}"
        for index in range(OUTPUT_COUNT):
            (workspace.directory / "input.dat").write_bytes(
                generator.randbytes(RECORD_COUNT * RECORD_SIZE))
            workspace.require_success("sort", "--input", "input.dat", "--output",
                                      f"s3://data/days/{index:02}", *layout, "--workers", 1)
        proxy.reply_bytes, memory = 0, "256MiB" if is_control else "16MiB"
        status = json.loads(
            workspace.require_success("sort", "--input", "s3://data/days/*", "--output",
                                      "s3://data/merged", *layout, "--workers", 2, "--threads", 1,
                                      "--memory", memory, "--json").stdout)
    ratio = proxy.reply_bytes / (OUTPUT_COUNT * RECORD_COUNT * RECORD_SIZE)
    return ratio > MAX_DOWNLOAD_RATIO, (
        f"memory={memory} range_count={status['reduces']['total']}: downloaded {ratio:.1f} times "
        f"the input, limit {MAX_DOWNLOAD_RATIO}")


run_script(check_behaviour)
