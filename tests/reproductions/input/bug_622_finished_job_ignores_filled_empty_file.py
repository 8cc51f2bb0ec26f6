"""With --max-bad-files, a finished job is reported as complete after an empty file became a bad
one.

The file is an upload that had 0 bytes during the job, and then stopped within a record.
Control: the file is absent during the job.
"""

from common import require, upload_file
from harness import KEY, create_records, get_error_message, list_names, run_script


def check_filled_file(environment, is_control):
    upload_file("input/a.dat", create_records(1000, 1))
    if not is_control:
        upload_file("input/b.dat", b"")
    arguments = ["--input", "input", "--output", "output", "--key", KEY, "--max-bad-files", "10"]
    status, _ = environment.run_sort(*arguments)
    require(status == 0, f"the first sort has status={status}")
    upload_file("input/b.dat", create_records(1000, 2)[:90_050])
    status, job = environment.run_sort(*arguments)
    if status != 0:
        return False, f"status={status} error={get_error_message(job)!r}"
    names_by_list = {name: list_names(job[name])
                     for name in ("late_files", "changed_files", "omitted_files")}
    return (not any(names_by_list.values()) and not job["input_warning"],
            f"status=0 {names_by_list} input_warning={job['input_warning']!r}")


run_script(check_filled_file)
