"""A temporary directory, the storage, the program's processes, and the transcript."""

import contextlib
import os
import shlex
import socket
import subprocess
import tempfile
from pathlib import Path

from ledger.oracle import Violation
from support import NO_METADATA_ENVIRONMENT
from support.cluster import BINARY
from support.process import TIMEOUT_SECONDS, wait_until
from support.storage import MinioServer, PosixStorage, S3Storage

JOB_COMMANDS = ("sync", "withdraw", "compact", "export")
Result = subprocess.CompletedProcess[str]


class Workspace(contextlib.ExitStack):
    """Its storage is a bucket of `server`, or else its directory."""

    def __init__(self, server: MinioServer | None) -> None:
        super().__init__()
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory())).resolve()
        self.storage = S3Storage(server) if server else PosixStorage(self.directory)
        if server:
            self.callback(self.storage.delete_directory, "")
        self.worker_options = ("--workers", "1", "--memory", self.storage.worker_memory)
        (self.directory / "bin").mkdir()
        (self.directory / "bin/rangesort").symlink_to(BINARY)
        self.environment = {
            **NO_METADATA_ENVIRONMENT, **self.storage.environment,
            "PATH": f"{self.directory}/bin:{os.environ['PATH']}", "HOME": str(self.directory),
            "TMPDIR": str(self.directory), "RANGESORT_NIGHTLY_ATTEMPTS": "1"}
        self.program = BINARY  # Of the commands that write.
        self.transcript: list[str] = []
        self.cluster_stack = self.enter_context(contextlib.ExitStack())

    def get_url(self, path: str) -> str:
        """Returns what a user types: POSIX paths stay relative."""
        return path if self.storage.name == "posix" else self.storage.get_url(path)

    def shorten_urls(self, text: str) -> str:
        return text.replace(self.storage.get_url("x")[:-1], "")

    def upload_file(self, path: str, content: bytes) -> None:
        if self.storage.name == "s3":
            self.storage.write_file(path, content)
            return
        self.storage.write_file("upload", content)
        (self.directory / path).parent.mkdir(parents=True, exist_ok=True)
        (self.directory / "upload").replace(self.directory / path)

    def delete_file(self, path: str) -> None:
        self.transcript.append(shlex.join(["rm", path]))
        self.storage.delete_file(path)

    def delete_directory(self, path: str) -> None:
        self.transcript.append(shlex.join(["rm", "-r", path]))
        self.storage.delete_directory(path)

    def copy_directory(self, source: str, target: str) -> None:
        self.transcript.append(shlex.join(["cp", "-r", source, target]))
        for path in self.storage.list_files(source):
            self.upload_file(target + path.removeprefix(source), self.storage.read_file(path))

    def move_directory(self, source: str, target: str) -> None:
        if self.storage.name == "s3":
            self.copy_directory(source, target)
            self.delete_directory(source)
        else:
            self.run_shell(shlex.join(["mv", source, target])).check_returncode()

    def restart_cluster(self) -> None:
        self.cluster_stack.close()
        log_path = self.directory / "cluster.log"
        with log_path.open("w") as log:
            process = subprocess.Popen(
                [self.program, "cluster", "--directory", "cluster", "--listen", "127.0.0.1:0",
                 "--http", "127.0.0.1:0", *self.worker_options], cwd=self.directory,
                env=self.environment, stdout=log, stderr=log)
        self.cluster_stack.callback(process.wait)
        self.cluster_stack.callback(process.terminate)
        wait_until(lambda: "cluster ready" in log_path.read_text(), "the cluster is ready")
        address = (self.directory / "cluster/coordinator.address").read_text().split()[0]
        self.environment["RANGESORT_COORDINATOR"] = address

    def reserve_closed_address(self) -> str:
        """Returns an address that refuses connections until the workspace is closed."""
        reserved = self.enter_context(socket.socket())
        reserved.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{reserved.getsockname()[1]}"

    def _run_process(self, command: list[str]) -> Result:
        try:
            result = subprocess.run(command, cwd=self.directory, env=self.environment, text=True,
                                    errors="replace", stdin=subprocess.DEVNULL,
                                    capture_output=True, timeout=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            raise Violation("hang", shlex.join(command)) from None
        result.stderr = self.shorten_urls(result.stderr)
        if result.returncode not in range(5):
            raise Violation("crash", f"{shlex.join(command)}: exit_status={result.returncode}: "
                                     f"{result.stderr[-300:]}")
        if "unknown argument" in result.stderr:
            raise Violation("usage", f"{shlex.join(command)}: {result.stderr}")
        return result

    def _record_result(self, command: str, result: Result) -> Result:
        errors = [line[11:300] for line in result.stderr.splitlines()
                  if line.startswith("rangesort: ")]
        comment = ": ".join([f"  # exit {result.returncode}", *errors[:1]])
        self.transcript.append(self.shorten_urls(command) + comment * (result.returncode != 0))
        return result

    def run_query(self, *arguments: str) -> Result:
        """Runs the current release, without an entry in the transcript."""
        return self._run_process([str(BINARY), *arguments])

    def run_command(self, *arguments: str) -> Result:
        is_local = arguments[0] == "sort" or (
            arguments[1] in JOB_COMMANDS and "--coordinator" not in arguments
            and "RANGESORT_COORDINATOR" not in self.environment)
        name = "rangesort" if self.program == BINARY else f"rangesort-{self.program.name}"
        return self._record_result(shlex.join([name, *arguments]), self._run_process(
            [str(self.program), *arguments, *self.worker_options * is_local]))

    def run_shell(self, command: str) -> Result:
        return self._record_result(command, self._run_process(["sh", "-c", command]))
