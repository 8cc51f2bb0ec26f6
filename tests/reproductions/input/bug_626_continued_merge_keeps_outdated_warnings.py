"""A failed merge that is continued does not inherit what its input has come to lack meanwhile.

Case `omitted`: the input output was sorted again, with the same records and an omitted file.
Case `late`: the input output has got a late output. Control: there is no earlier merge.
"""

import os
import shutil

from common import require, upload_file
from harness import KEY, create_records, list_names, run_script


def check_continued_merge(environment, is_control):
    def sort_files(input_url, output_url, *options):
        status, _ = environment.run_sort("--input", input_url, "--output", output_url, "--key", KEY,
                                         *options)
        require(status == 0, f"the sort to output={output_url} has status={status}")

    environment.start_coordinator()
    upload_file("scans/a.dat", create_records(1000, 1))
    commands, job_ids = {}, {}
    for case in ("omitted", "late"):
        sort_files("scans", case)
        commands[case] = ["submit", "--input", case, "--output", f"{case}-merged", "--key", KEY]
        if not is_control:
            job_ids[case] = environment.run_json(*commands[case], "--detach")[1]["job_id"]
            upload_file(f"{case}-merged/foreign", b"x")  # Fails the job after its ranges.
    environment.start_worker()
    for case, job_id in job_ids.items():
        require(
            environment.run_json("wait", job_id)[1]["state"] == "failed",
            f"case={case} has not failed")
        os.unlink(f"{case}-merged/foreign")

    upload_file("scans/b.dat", create_records(1000, 2)[:550])
    shutil.rmtree("omitted")
    sort_files("scans", "omitted", "--max-bad-files", "1")
    upload_file("more-scans/c.dat", create_records(1000, 3))
    sort_files("more-scans", "late-late-1")
    has_bug, descriptions = False, []
    for case, command in commands.items():
        status, job = environment.run_json(*command)
        read_status = environment.run_command("read", "--strict", f"{case}-merged").returncode
        has_bug |= status == 0 and read_status == 0
        descriptions.append(
            f"{case}: status={status} {case}_files={list_names(job.get(f'{case}_files'))} "
            f"read --strict status={read_status}")
    return has_bug, "; ".join(descriptions)


run_script(check_continued_merge)
