"""`dataset sync` passes over a night or month that is a broken link, which `sort` refuses."""

import os
import random

from common import run_check, write_file
from harness import run_program


def check_behaviour(is_control):
    failures = []
    for root, template, first_night, link, night in [
            ("daily", "{date}", "2027-02-28", "2027-03-01", "."),
            ("monthly", "{year}/{month}/{day}", "2027/02/28", "2027/03", "01")]:
        write_file(f"{root}/{first_night}/a.dat", random.Random(1).randbytes(50_000))
        write_file(f"{root}-volume/{night}/a.dat", random.Random(2).randbytes(50_000))
        os.symlink(os.path.abspath(f"{root}-volume"), f"{root}/{link}")
        if not is_control:
            os.rename(f"{root}-volume", f"{root}-other-volume")
        sync = run_program("dataset", "sync", "--input", f"{root}/{template}", "--output",
                           f"{root}-sorted", "--key", "0:10", "--workers", 1, "--memory", "32MiB",
                           is_checked=False)
        read = run_program("read", f"{root}-sorted", "--strict", is_checked=False)
        if sync.returncode == 0 and read.returncode == 0 and len(read.stdout) != 100_000:
            failures.append(f"link={link}: exit_status=0, record_count={len(read.stdout) // 100} "
                            f"of 1000 under --strict, is_named={link.encode() in sync.stderr}")
    return bool(failures), "; ".join(failures) or "each night is sorted or reported"


run_check(check_behaviour)
