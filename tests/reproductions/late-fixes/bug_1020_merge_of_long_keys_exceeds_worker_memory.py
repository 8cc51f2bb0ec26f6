"""Bug 1020: a merge of lines of 8.5 and 12 MB must stay within --memory plus 32 MiB.

A first job makes the worker's whole arena resident. With --control, the lines have 100 KB.
"""
# mark: large

import random
import re
from pathlib import Path

from common import IS_CONTROL, PROGRAM, write_file
from harness import FIXED_OPTIONS, find_free_address, run_check, run_program, start_process

MEMORY_MIB = 512


def check_behaviour():
    address = find_free_address()
    start_process(PROGRAM, "coordinator", "--state", "state", "--listen", address)
    run_program("status", "--coordinator", address)
    worker = start_process(PROGRAM, "worker", "--coordinator", address, "--scratch", "scratch",
                           "--memory", f"{MEMORY_MIB}MiB", "--threads", 2)

    def submit_job(input_url, output_url, *options):
        run_program("submit", "--coordinator", address, "--input", input_url, "--output",
                    output_url, "--compression", "zstd", *options)

    generator = random.Random(1)
    run_program("generate", "--output", "records", "--size", f"{MEMORY_MIB * 3 // 2}MiB")
    peaks_mib = []
    for index, line_bytes in enumerate([100_000] if IS_CONTROL else [8_500_000, 12_000_000]):
        write_file("lines.txt", b"".join(
            b"%016x%s\n" % (generator.getrandbits(64), b"y" * line_bytes) for _ in range(50)))
        submit_job("lines.txt", f"sorted-{index}", "--ranges", 3)
        submit_job("records", f"records-{index}", *FIXED_OPTIONS, "--ranges", 6)
        Path(f"/proc/{worker.pid}/clear_refs").write_text("5")  # Resets VmHWM.
        submit_job(f"sorted-{index}", f"merged-{index}", "--key", "line", "--ranges", 4)
        status = Path(f"/proc/{worker.pid}/status").read_text()
        peaks_mib.append(int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10)
    return max(peaks_mib) > MEMORY_MIB + 32, f"peaks_mib={peaks_mib} limit_mib={MEMORY_MIB + 32}"


run_check(check_behaviour)
