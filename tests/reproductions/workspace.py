"""Records of 100 bytes, child processes and loop-mounted disks."""

import contextlib
import ctypes
import fcntl
import json
import os
import random
import signal
import struct
import subprocess
from pathlib import Path

from common import (PROGRAM, TIMEOUT_SECONDS, SetupError, find_free_port, report_verdict,
                    start_store, wait_until)

RECORD_SIZE = 100
KEY_OPTIONS = ("--key", "0:10")
LOCAL_OPTIONS = ("--workers", 1, "--memory", "32MiB")

CLONE_NEWNS = 0x20000
FS_IOC_SHUTDOWN = 0x8004587D
SHUTDOWN_WITHOUT_LOG_FLUSH = 2


def make_records(seed, record_count=500):
    generator = random.Random(seed)
    return [generator.randbytes(RECORD_SIZE) for _ in range(record_count)]


def count_common_records(records, other_records):
    return len(set(records) & set(other_records))


def write_records(path, records):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(b"".join(records))


def split_records(content):
    return [content[offset:offset + RECORD_SIZE] for offset in range(0, len(content), RECORD_SIZE)]


def run_tool(*arguments):
    result = subprocess.run([*map(str, arguments)], capture_output=True, text=True)
    if result.returncode != 0:
        raise SetupError(f"arguments={arguments}: {result.stderr[-300:]}")
    return result.stdout


def list_descendants(process_id):
    child_ids = []
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{process_id}/task").glob("*/children"):
            child_ids += map(int, path.read_text().split())
    return [*child_ids, *(other for child in child_ids for other in list_descendants(child))]


def kill_process_tree(process):
    """Kills the descendants first, so that none continues once its tracer has ended."""
    if process.poll() is not None:
        return
    for process_id in reversed(list_descendants(process.pid)):
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal.SIGKILL)
    process.kill()
    process.wait()


class Disk:
    """A loop-mounted file system. Needs root."""

    def __init__(self, image_path, mount_point):
        self.image_path = image_path
        self.mount_point = mount_point

    def mount(self):
        # No periodic commit of the journal may make a change durable.
        run_tool("mount", "-o", "loop,commit=3600", self.image_path, self.mount_point)

    def is_mounted(self):
        return f" {self.mount_point} " in Path("/proc/self/mounts").read_text()

    def unmount(self):
        def try_unmount():
            return subprocess.run(["umount", self.mount_point], capture_output=True).returncode == 0

        wait_until(lambda: not self.is_mounted() or try_unmount(), "the disk is unmounted")

    def lose_power(self):
        """Discards all that no fsync or journal commit has made durable, and mounts again."""
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
        os.close(descriptor)
        self.unmount()
        self.mount()


class FuseMount:
    """Shows the workspace's `NAME-source` at `NAME`, and can hang."""

    def __init__(self, workspace, name):
        self.path = workspace.directory / name
        self.source_path = workspace.directory / f"{name}-source"
        self.path.mkdir(parents=True, exist_ok=True)
        self.source_path.mkdir(parents=True, exist_ok=True)
        self.daemon = workspace.start_process(
            "bindfs", "-f", "-o", "attr_timeout=0,entry_timeout=0", self.source_path, self.path,
            program="bindfs")
        wait_until(lambda: os.path.ismount(self.path), f"path={self.path} is mounted")
        workspace.callback(self.unmount)

    def pause_daemon(self):
        """Each request then blocks, as on a hard NFS mount whose server is down."""
        self.daemon.send_signal(signal.SIGSTOP)

    def resume_daemon(self):
        self.daemon.send_signal(signal.SIGCONT)

    def unmount(self):
        self.daemon.kill()
        self.daemon.wait()
        subprocess.run(["umount", "--lazy", "--no-canonicalize", self.path], check=False)


class Workspace(contextlib.ExitStack):
    """Kills its child processes and unmounts its disks on exit."""

    def __init__(self):
        super().__init__()
        self.directory = Path.cwd()
        home = self.directory / "home"
        home.mkdir()
        self.environment = {"PATH": os.environ["PATH"], "HOME": str(home), "TMPDIR": str(home),
                            "AWS_EC2_METADATA_DISABLED": "true"}
        self.trace_path = self.directory / "strace.log"

    def make_fault_prefix(self, paths, system_calls, action):
        """Returns a command prefix that applies strace's `action` to `system_calls` on `paths`."""
        path_options = [option for path in paths for option in ("-P", path)]
        return ["strace", "-f", "-qq", "-o", self.trace_path, *path_options,
                "-e", f"trace={system_calls}", "-e", f"inject={system_calls}:{action}"]

    def run_command(self, *arguments, expected_status=0, prefix=(), program=None,
                    timeout_seconds=TIMEOUT_SECONDS, **process_options):
        """Raises SetupError for another exit status, unless `expected_status` is None."""
        process = subprocess.Popen([*map(str, (*prefix, program or PROGRAM, *arguments))],
                                   env=self.environment, cwd=self.directory, stdout=subprocess.PIPE,
                                   stderr=subprocess.PIPE, start_new_session=True,
                                   **process_options)
        try:
            stdout, stderr = process.communicate(timeout=timeout_seconds)
        finally:
            kill_process_tree(process)
        stderr = stderr.decode(errors="replace")
        if expected_status is not None and process.returncode != expected_status:
            raise SetupError(f"arguments={arguments}: exit_status={process.returncode}: "
                             f"{stderr[-600:]}")
        return subprocess.CompletedProcess(arguments, process.returncode, stdout, stderr)

    def start_process(self, name, *arguments, prefix=(), program=None, variables=None):
        """Writes its output to NAME.log in the directory."""
        with open(self.directory / f"{name}.log", "ab") as log:
            process = subprocess.Popen(
                [*map(str, (*prefix, program or PROGRAM, *arguments))],
                env=self.environment | (variables or {}), cwd=self.directory, stdout=log,
                stderr=log, start_new_session=True)
        self.callback(kill_process_tree, process)
        return process

    def start_store(self):
        """Starts MinIO with the bucket `freight`, and returns a boto3 client."""
        return start_store(lambda program, *arguments: self.start_process(
            "minio", *arguments, program=program), self.environment)

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def start_coordinator(self, *options, state="state", prefix=()):
        """Later commands use this coordinator. A restart keeps its address."""
        address = self.environment.setdefault("RANGESORT_COORDINATOR",
                                              f"127.0.0.1:{find_free_port()}")
        process = self.start_process("coordinator", "coordinator", "--state", state, "--listen",
                                     address, *options, prefix=prefix)
        if self.run_command("status", "--connect-timeout", "60s",
                            expected_status=None).returncode:
            raise SetupError(f"the coordinator has exit_status={process.poll()}: "
                             f"{self.read_log('coordinator')[-600:]}")
        return process

    def start_worker(self, name="worker", *options, memory="32MiB", **process_options):
        return self.start_process(name, "worker", "--scratch", name, "--name", name, "--memory",
                                  memory, "--coordinator",
                                  self.environment["RANGESORT_COORDINATOR"], "--listen",
                                  f"127.0.0.1:{find_free_port()}", *options, **process_options)

    def wait_for_workers(self, worker_count):
        wait_until(lambda: sum(worker["state"] == "alive" for worker in
                               self.query_json("workers")["workers"]) >= worker_count,
                   f"worker_count={worker_count} are alive")

    def query_json(self, *arguments, **run_options):
        return json.loads(self.run_command(*arguments, "--json", **run_options).stdout)

    def create_disk(self, name, file_system="ext4", size="64M", image_name=None):
        """Mounts a new file system at NAME, in a private mount namespace."""
        if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
            raise SetupError("a mount namespace needs root")
        run_tool("mount", "--make-rprivate", "/")
        disk = Disk(self.directory / f"{image_name or name}.img", self.directory / name)
        disk.mount_point.mkdir(parents=True)
        run_tool("truncate", "-s", size, disk.image_path)
        run_tool(f"mkfs.{file_system}", "-q", disk.image_path)
        disk.mount()
        self.callback(disk.unmount)
        return disk

    def read_records(self, *arguments):
        return split_records(self.run_command("read", *arguments).stdout)

    def sync_dataset(self, root, *options, **run_options):
        return self.run_command("dataset", "sync", "--input", "scans/{partition}", "--output", root,
                                *KEY_OPTIONS, *LOCAL_OPTIONS, *options, **run_options)


def run_check(check):
    """Reports the verdict of `check(workspace)`."""
    def check_in_workspace():
        with Workspace() as workspace:
            return check(workspace)

    report_verdict(check_in_workspace)
