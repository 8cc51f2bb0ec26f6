"""`read --key-list -` must read the standard input that it inherits.

One standard input is a file whose first 90 keys the caller has consumed, and one is a socket. The
control passes the last 10 keys through a pipe.
"""

import socket
import subprocess

from common import PROGRAM, TIMEOUT_SECONDS, run_check, write_file
from harness import sort_file


def check_behaviour(is_control):
    keys = [f"P{index:04d}\n".encode() for index in range(100)]
    output_path = sort_file("scans.csv", b"".join([b"parcel_id\n", *keys]), "--key", "parcel_id")
    remaining_keys = b"".join(keys[90:])

    def read_listed_keys(**arguments):
        result = subprocess.run([PROGRAM, "read", output_path, "--no-header", "--key-list", "-"],
                                capture_output=True, timeout=TIMEOUT_SECONDS, **arguments)
        return result.returncode, len(result.stdout.splitlines())

    results = {}
    if is_control:
        results["pipe"] = read_listed_keys(input=remaining_keys)
    else:
        write_file("keys.txt", b"".join(keys))
        with open("keys.txt", "rb", buffering=0) as file:
            file.read(len(b"".join(keys[:90])))
            results["file"] = read_listed_keys(stdin=file)
        sender, receiver = socket.socketpair()
        with sender, receiver:
            sender.sendall(remaining_keys)
            sender.shutdown(socket.SHUT_WR)
            results["socket"] = read_listed_keys(stdin=receiver)
    return (any(result != (0, 10) for result in results.values()),
            f"expected (exit_status, record_count)=(0, 10), got {results}")


run_check(check_behaviour)
