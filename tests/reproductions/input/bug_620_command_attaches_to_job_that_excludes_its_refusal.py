"""A command waits for a running job whose --exclude hides what the command itself refuses.

The first submission excludes a broken link to a depot's directory, or a checksum file that
contradicts a cut file. The second has no --exclude. Control: there is no first submission.
"""

import json
import os

from common import TIMEOUT_SECONDS, require, upload_file
from harness import KEY, create_records, format_checksums, list_names, run_script


def check_weaker_job(environment, is_control):
    environment.start_coordinator()
    records = create_records(1000, 1)
    upload_file("link/a.dat", records)
    os.symlink("../absent-mount/depot-b", "link/depot-b")
    upload_file("checksum/a.dat", records[:50_000])
    upload_file("checksum/SHA256SUMS", format_checksums({"a.dat": records}))
    clients = {}
    for name, pattern in {"link": "depot-b", "checksum": "SHA256SUMS"}.items():
        arguments = ["submit", "--input", name, "--output", f"{name}-sorted", "--key", KEY]
        if not is_control:
            status, _ = environment.run_json(*arguments, "--exclude", pattern, "--detach")
            require(status == 0, f"the submission with --exclude {pattern} has status={status}")
        clients[name] = environment.start_client(name, *arguments, "--json")
    environment.start_worker()
    has_bug, descriptions = False, []
    for name, client in clients.items():
        stdout, _ = client.communicate(timeout=TIMEOUT_SECONDS)
        descriptions.append(f"{name}: status={client.returncode}")
        if client.returncode != 0:
            continue
        job = json.loads(stdout)
        reported_names = list_names(job["late_files"] + job["omitted_files"])
        has_bug |= not reported_names and not job["input_warning"]
        descriptions[-1] += (f" late_or_omitted={reported_names} "
                             f"input_warning={job['input_warning']!r}")
    return has_bug, "; ".join(descriptions)


run_script(check_weaker_job)
