"""A failed job with ranges is continued after the repair of its omitted file, and still omits it.

Case `backup`: the repair leaves b.dat.bak, as `sed -i.bak` does. A new job refuses that name.
Case `checksum`: a sparse file gets a checksum file, as its error advises. A new job sorts it.
Control: the backup is deleted, and the sparse file is also written again.
"""

import os
import random

from common import require, upload_file
from harness import KEY, create_records, format_checksums, list_names, run_script


def check_repaired_files(environment, is_control):
    environment.start_coordinator()
    sparse_content = b"a" + random.Random(1).randbytes(499_999) + bytes(500_000)
    upload_file("backup/b.dat", create_records(1000, 2)[:550])
    upload_file("checksum/b.dat", sparse_content[:500_000])
    os.truncate("checksum/b.dat", len(sparse_content))
    commands, job_ids = {}, []
    for case in ("backup", "checksum"):
        upload_file(f"{case}/a.dat", create_records(1000, 1))
        commands[case] = ["submit", "--input", case, "--output", f"{case}-sorted", "--key", KEY,
                          "--max-bad-files", "10"]
        job_ids.append(environment.run_json(*commands[case], "--detach")[1]["job_id"])
        upload_file(f"{case}-sorted/foreign", b"x")  # Fails the job after its ranges.
    environment.start_worker()
    for case, job_id in zip(commands, job_ids):
        _, job = environment.run_json("wait", job_id)
        require(job["state"] == "failed" and list_names(job["omitted_files"]) == ["b.dat"],
                f"case={case} has state={job['state']} omitted_files={job['omitted_files']}")
        os.unlink(f"{case}-sorted/foreign")

    os.rename("backup/b.dat", "backup/b.dat.bak")
    upload_file("backup/b.dat", create_records(1000, 2))
    upload_file("checksum/b.dat.sha256", format_checksums({"b.dat": sparse_content}))
    if is_control:
        os.unlink("backup/b.dat.bak")
        upload_file("checksum/b.dat", sparse_content)
    has_bug, descriptions = False, []
    for case, command in commands.items():
        status, job = environment.run_json(*command)
        omitted_names = list_names(job.get("omitted_files"))
        has_bug |= status == 0 and "b.dat" in omitted_names
        descriptions.append(f"{case}: status={status} omitted_files={omitted_names}")
    return has_bug, "; ".join(descriptions)


run_script(check_repaired_files)
