"""`sort` publishes beneath an unmounted entry of /etc/fstab, because its own lock file makes the
mount point look like a plain directory.

Correct: no status 0 unless the output exists once the disk is mounted.
--scratch shows the same for `submit`, with a worker whose scratch is on that disk.
--control runs `submit` with the scratch elsewhere.
"""
# variant: --scratch

import os
import subprocess
import sys

from common import PROGRAM, find_free_port, upload_file, wait_until
from harness import run_script


def check_behaviour(workspace, is_control):
    upload_file("in/scans.csv", "parcel_id,hub\nP2,north\nP1,south\n")
    os.mkdir("data")
    upload_file("fstab", f"/dev/absent {os.path.abspath('data')} ext4 defaults,nofail 0 0\n")
    # The test has a private mount namespace.
    subprocess.run(["mount", "--bind", "fstab", "/etc/fstab"], check=True)
    command = ["sort", "--workers", 1]
    servers = []
    if is_control or "--scratch" in sys.argv:
        address = f"127.0.0.1:{find_free_port()}"
        command = ["submit", "--coordinator", address, "--timeout", "5s"]

        def start_server(*arguments):
            servers.append(subprocess.Popen([PROGRAM, *arguments], env=workspace.environment,
                                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))

        start_server("coordinator", "--state", "state", "--listen", address)
        wait_until(lambda: workspace.run_rangesort("status", "--coordinator",
                                                   address).returncode == 0)
        scratch = "scratch" if is_control else "data/scratch"
        start_server("worker", "--coordinator", address, "--threads", "1", "--scratch", scratch)
    try:
        result = workspace.run_rangesort(*command, "--input", "in", "--output", "data/sorted/night",
                                         "--key", "parcel_id")
    finally:
        for server in servers:
            server.kill()
            server.wait()
    subprocess.run(["mount", "-t", "tmpfs", "disk", "data"], check=True)
    has_output = os.path.exists("data/sorted/night/_manifest.json")
    subprocess.run(["umount", "data", "/etc/fstab"], check=True)
    return result.returncode == 0 and not has_output, (
        f"{command[0]} status={result.returncode}; after the mount, has_output={has_output}")


run_script(check_behaviour)
