"""Private mount and network namespaces, in which a test fills disks and cuts links without root."""

import contextlib
import subprocess
from pathlib import Path

import pytest


class Namespace(contextlib.ExitStack):
    """A namespace of `kind` "mount" or "net". Commands that start with `prefix` run inside it.

    It belongs to a new user namespace, or to that of `parent`.
    """

    def __init__(self, kind, parent=None):
        super().__init__()
        command = [*parent.prefix, "unshare"] if parent else ["unshare", "--map-root-user"]
        # The shell holds the namespace until its standard input closes.
        holder = self.enter_context(subprocess.Popen(
            [*command, f"--{kind}", "sh", "-c", "echo ready; read line"], text=True,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
        if (line := holder.stdout.readline()) != "ready\n":
            self.close()
            pytest.skip(f"this user cannot create a {kind} namespace: {line}")
        self.pid = holder.pid
        self.prefix = ("nsenter", f"--target={self.pid}", "--user", "--preserve-credentials",
                       f"--{kind}")

    def run_command(self, *arguments):
        subprocess.run([*self.prefix, *map(str, arguments)], check=True)

    def resolve_path(self, path):
        """Returns a path through which a process outside the mount namespace reaches `path`."""
        return Path(f"/proc/{self.pid}/root{path}")

    def mount_tmpfs(self, path, size_bytes):
        path.mkdir()
        self.run_command("mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "tmpfs", path)

    def resize_tmpfs(self, path, size_bytes):
        self.run_command("mount", "-o", f"remount,size={size_bytes}", "tmpfs", path)
