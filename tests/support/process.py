"""Child processes with captured logs, loopback ports, and waiting for conditions."""

import contextlib
import os
import re
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

# Only bounds a hang: no test depends on how long an operation takes.
TIMEOUT_SECONDS = int(os.environ.get("RANGESORT_TEST_TIMEOUT_SECONDS", 180))
USES_SANITIZER = "RANGESORT_TEST_SANITIZER" in os.environ
CRASH_SIGNALS = (signal.SIGABRT, signal.SIGBUS, signal.SIGFPE, signal.SIGILL, signal.SIGSEGV)


def wait_until(condition, description, timeout_seconds=TIMEOUT_SECONDS):
    """Polls `condition` and returns its first true value."""
    deadline = time.monotonic() + timeout_seconds
    interval_seconds = 0.005
    while not (value := condition()):
        assert time.monotonic() < deadline, f"timeout_seconds={timeout_seconds}: {description}"
        time.sleep(interval_seconds)
        interval_seconds = min(interval_seconds * 1.5, 0.1)
    return value


@contextlib.contextmanager
def reserve_address():
    """Yields a loopback HOST:PORT on which a child process can listen, also after a restart.

    The kernel assigns no bound port to other sockets, but lets a second socket with SO_REUSEADDR
    listen on it. Connections are refused while nothing listens.
    """
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{reservation.getsockname()[1]}"


def split_address(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)


def is_listening(address):
    with socket.socket() as connection:
        return connection.connect_ex(split_address(address)) == 0


class Process:
    """A restartable child in its own process group. All of its starts append to one log."""

    def __init__(self, command, log_path, environment):
        self.command = [os.fspath(part) if isinstance(part, Path) else str(part)
                        for part in command]
        self.log_path = log_path
        self.stdout_path = log_path.with_suffix(".stdout")
        self.environment = environment
        self._child = None
        self._children = []

    @property
    def pid(self):
        return self._child.pid

    def start(self, faults=""):
        """Starts the command with RANGESORT_FAULTS=`faults`."""
        assert not self.is_running(), f"pid={self.pid} is still running"
        with open(self.log_path, "ab") as log, open(self.stdout_path, "wb") as stdout:
            self._child = subprocess.Popen(
                self.command, stdin=subprocess.DEVNULL, stdout=stdout, stderr=log,
                env={**self.environment, "RANGESORT_FAULTS": faults}, start_new_session=True)
        self._children.append(self._child)
        return self

    def restart(self, faults=""):
        self.kill()
        return self.start(faults)

    def is_running(self):
        return self._child is not None and self._child.poll() is None

    def is_paused(self):
        return self.is_running() and self._read_status_field("State") == "T"

    def send_signal(self, signal_number):
        self._child.send_signal(signal_number)

    def pause(self):
        self.send_signal(signal.SIGSTOP)
        self.wait_for_pause()

    def resume(self):
        self.send_signal(signal.SIGCONT)

    def kill(self):
        """Sends SIGKILL to the process group, if the process is running."""
        if self.is_running():
            os.killpg(self.pid, signal.SIGKILL)
            self._child.wait()

    def terminate(self):
        """Sends SIGTERM and returns the exit status."""
        self.send_signal(signal.SIGTERM)
        return self.wait_for_exit()

    def wait_for_exit(self, timeout_seconds=TIMEOUT_SECONDS):
        """Returns the exit status, or the negated number of the terminating signal."""
        return self._child.wait(timeout_seconds)

    def list_crash_signals(self):
        """Returns the signals of program errors that ended any start."""
        return [number for number in CRASH_SIGNALS
                if any(child.poll() == -number for child in self._children)]

    def read_log(self):
        return self.log_path.read_text(errors="replace")

    def wait_for_log(self, pattern):
        return wait_until(lambda: re.search(pattern, self.read_log()),
                          f"{self.log_path} matches pattern={pattern}")

    def count_faults(self, point, action=""):
        """Returns the number of injections at `point`, over all starts."""
        return self.read_log().count(f"fault injected point={point} action={action}")

    def wait_for_fault(self, point, action=""):
        wait_until(lambda: self.count_faults(point, action),
                   f"{self.log_path} reports point={point}")

    def wait_for_kill(self, point):
        """Waits until the rule `point`=kill has ended the process."""
        assert self.wait_for_exit() == -signal.SIGKILL
        assert self.count_faults(point, "kill") > 0

    def wait_for_pause(self):
        wait_until(self.is_paused, f"pid={self.pid} stops")

    def get_peak_rss_bytes(self):
        if USES_SANITIZER:
            pytest.skip("the sanitizer's own memory is part of the RSS")
        return int(self._read_status_field("VmHWM")) * 1024

    def _read_status_field(self, name):
        status = Path(f"/proc/{self.pid}/status").read_text()
        return re.search(rf"^{name}:\s+(\S+)", status, re.MULTILINE)[1]
