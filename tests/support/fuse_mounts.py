"""FUSE mounts of a test's storage, each in a private mount namespace."""

import os
import socket
import subprocess

import pytest

from support.namespace import Namespace
from support.process import wait_until


def start_daemon(cluster, command, **options):
    daemon = cluster.enter_context(subprocess.Popen(command, **options))
    cluster.callback(daemon.kill)


def mount_storage(cluster, namespace=None, options=(), file_system="unionfs", server_prefix=()):
    """Returns the prefix of commands that see the storage through a FUSE mount of their own.

    Both file systems number inodes in the order of their lookups, and each hard link gets another
    number. sshfs also caches attributes and listings, and has times in whole seconds. Its
    server runs through `server_prefix`.
    """
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("this user cannot open /dev/fuse")
    namespace = namespace or cluster.enter_context(Namespace("mount"))
    root = cluster.storage.root
    command = [*namespace.prefix, file_system, "-f", *(f"-o{option}" for option in options)]
    if file_system == "sshfs":
        server, client = (cluster.enter_context(end) for end in socket.socketpair())
        start_daemon(cluster, [*server_prefix, "/usr/lib/openssh/sftp-server"], stdin=server,
                     stdout=server)
        start_daemon(cluster, [*command, "-opassive", f":{root}", root], stdin=client,
                     stdout=client)
    else:
        branch = cluster.directory / f"branch-{namespace.pid}"
        branch.mkdir()
        namespace.run_command("mount", "--rbind", root, branch)
        start_daemon(cluster, [*command, "-ononempty", f"{branch}=RW", root])
    wait_until(lambda: namespace.resolve_path(root).stat().st_dev != root.stat().st_dev,
               f"{file_system} is mounted")
    return namespace.prefix
