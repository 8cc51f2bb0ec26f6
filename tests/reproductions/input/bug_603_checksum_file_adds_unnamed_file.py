"""A checksum file adds a file that --input does not name, if the named file has brackets.

Control: there is no checksum file.
"""

from common import upload_file
from harness import KEY, create_records, format_checksums, get_error_message, run_script


def check_bracketed_name(environment, is_control):
    contents = {"scans[1].dat": create_records(1000, 1), "scans1.dat": create_records(500, 2)}
    for name, content in contents.items():
        upload_file(f"delivery/{name}", content)
    if not is_control:
        upload_file("delivery/SHA256SUMS", format_checksums(contents))
    status, job = environment.run_sort("--input", "delivery/scans[1].dat", "--output", "output",
                                       "--key", KEY)
    if status != 0:
        return False, f"status={status} error={get_error_message(job)!r}"
    record_count = environment.count_records("output")
    return record_count != 1000, (
        f"status=0 with record_count={record_count}; the named file has 1000")


run_script(check_bracketed_name)
