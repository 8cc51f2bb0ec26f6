"""Runs `rangesort read` as a child process. See "Status events" in docs/commands.md."""

import fcntl
import json
import os
import re
import shutil
import subprocess
import tempfile
import weakref
from collections.abc import Iterator, Sequence
from typing import IO, Any

INVALID_USAGE_STATUS = 2
FIRST_FREE_DESCRIPTOR = 3
# The arguments of this package, by the options that the program's messages name.
ARGUMENT_NAMES = {"--from": "from_key", "--to": "to_key", "--as-of": "as_of",
                  "--duplicate-files": "duplicate_files", "--memory": "memory",
                  "--partition": "partition", "--columns": "columns",
                  "--since": "since", "--key-list": "key_list",
                  "--shard-version": "shard_version"}
OPTION_NAME = re.compile(r"(?<!\S)--[a-z-]+")


class DataLossError(Exception):
    """A manifest or a dataset's log is damaged, or a file that it lists is missing or differs."""


class ReadProcess:
    """A running `rangesort read`, which is killed once this object is dropped, or at exit."""

    def __init__(self, options: Sequence[str], urls: Sequence[str],
                 standard_input: bytes = b"") -> None:
        binary = _find_binary()
        self._owner_process_id = os.getpid()
        # Files, because the child would block on a pipe that nobody reads.
        self._status_file, self._log_file = _create_file(), _create_file()
        descriptor = self._status_file.fileno()
        with _create_file() as input_file:
            input_file.write(standard_input)
            input_file.seek(0)
            self._child = subprocess.Popen(
                [binary, "read", f"--status-fd={descriptor}", *options, "--", *urls],
                stdin=input_file, stdout=subprocess.PIPE, stderr=self._log_file,
                pass_fds=[descriptor], env=os.environ)
        self._stop_child = weakref.finalize(self, _stop_child, self._child, self._owner_process_id,
                                            self._status_file, self._log_file)
        self._final_events: dict[str, Any] | None = None

    def read_chunks(self, chunk_bytes: int) -> Iterator[bytes]:
        """Returns standard output in nonempty chunks, all but the last of `chunk_bytes`.

        Reads the first at once, so that a refused read raises here and a short one leaves no child.
        """
        return self._generate_chunks(self._read_chunk(chunk_bytes), chunk_bytes)

    def get_events(self) -> dict[str, Any]:
        """Returns the members of all status events so far."""
        if self._final_events is not None:
            return self._final_events
        lines = _read_file(self._status_file).split(b"\n")[:-1]
        return {name: value for line in lines for name, value in json.loads(line).items()}

    def _generate_chunks(self, chunk: bytes, chunk_bytes: int) -> Iterator[bytes]:
        try:
            while chunk:
                yield chunk
                chunk = self._read_chunk(chunk_bytes) if len(chunk) == chunk_bytes else b""
        finally:
            self._stop_child()

    def _read_chunk(self, chunk_bytes: int) -> bytes:
        if os.getpid() != self._owner_process_id:
            raise RuntimeError(f"process_id={self._owner_process_id} started this read, so a "
                               "forked process cannot continue it: start another read")
        assert self._child.stdout is not None
        try:
            chunk = self._child.stdout.read(chunk_bytes)
            if len(chunk) == chunk_bytes:
                return chunk
            self._check_exit()
        except BaseException:
            self._stop_child()
            raise
        self._stop_child()
        return chunk

    def _check_exit(self) -> None:
        exit_status = self._child.wait()
        self._final_events = events = self.get_events()
        if events.get("error"):
            raise _make_exception(events["error"])
        # If SIGCHLD is ignored, every exit status is 0. Only the last event proves the end.
        if exit_status != 0 or "error" not in events:
            log = _read_file(self._log_file).decode(errors="backslashreplace").strip()
            if exit_status == INVALID_USAGE_STATUS:
                raise ValueError(_rename_options(log))
            raise OSError(f"`rangesort read` ended early with exit_status={exit_status}: {log}")


def _find_binary() -> str:
    name = os.environ.get("RANGESORT_BINARY") or "rangesort"
    if path := shutil.which(name):
        return path
    # Callers take FileNotFoundError for an unfinished job.
    raise OSError(f"program={name} was not found: install rangesort, and add it to PATH or name it "
                  "in RANGESORT_BINARY")


def _create_file() -> IO[bytes]:
    """Its descriptor is none of the child's standard streams, even if this process lacks one."""
    try:
        with tempfile.TemporaryFile() as file:
            return open(fcntl.fcntl(file, fcntl.F_DUPFD_CLOEXEC, FIRST_FREE_DESCRIPTOR), "r+b")
    except FileNotFoundError as error:  # Callers take that type for an unfinished job.
        raise OSError(f"a read needs a writable directory in TMPDIR: {error}") from None


def _stop_child(child: subprocess.Popen[bytes], owner_process_id: int, *files: IO[bytes]) -> None:
    if os.getpid() == owner_process_id:  # A forked process shares the child with its parent.
        child.kill()
        with child:
            for file in files:
                file.close()


def _read_file(file: IO[bytes]) -> bytes:
    """Keeps the file's offset, which the child shares."""
    return os.pread(file.fileno(), os.fstat(file.fileno()).st_size, 0)


def _rename_options(message: str) -> str:
    return OPTION_NAME.sub(lambda match: ARGUMENT_NAMES.get(match[0], match[0]), message)


def _make_exception(error: dict[str, Any]) -> Exception:
    types_by_reason = {"no_manifest": FileNotFoundError, "newer_format": NotImplementedError,
                       "duplicate_files": ValueError}
    # An invalid request with a path was refused by the storage, or has invalid settings.
    types_by_code = {"invalid_argument": OSError if error["path"] else ValueError,
                     "data_loss": DataLossError, "failed_precondition": DataLossError,
                     "not_found": FileNotFoundError, "permission_denied": PermissionError}
    error_type = types_by_reason.get(error.get("reason", ""),
                                     types_by_code.get(error["code"], OSError))
    return error_type(_rename_options(error["message"]))
