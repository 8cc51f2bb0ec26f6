"""SHA256SUMS beside symbolic links is not applied if --input names the links, as a shell glob does.

Control: the delivery holds regular files instead of links.
"""

import os

from common import upload_file
from harness import KEY, create_records, format_checksums, get_error_message, run_script


def check_linked_delivery(environment, is_control):
    contents = {"a.dat": create_records(1000, 1), "b.dat": create_records(1000, 2)}
    upload_file("delivery/SHA256SUMS", format_checksums(contents))
    contents["b.dat"] = contents["b.dat"][:50_000]  # Cut between two records.
    for name, content in contents.items():
        upload_file(f"{'delivery' if is_control else 'storage'}/{name}", content)
        if not is_control:
            os.symlink(f"../storage/{name}", f"delivery/{name}")
    urls = ["delivery/a.dat", "delivery/b.dat"]
    status, job = environment.run_sort("--input", *urls, "--output", "output", "--key", KEY)
    if status != 0:
        return False, f"status={status} error={get_error_message(job)!r}"
    verify_status, _ = environment.run_json("verify", "output", "--input", *urls)
    return True, (
        f"status=0 with record_count={environment.count_records('output')} of 2000, although "
        f"SHA256SUMS lists the cut file; verify --input has status={verify_status}")


run_script(check_linked_delivery)
