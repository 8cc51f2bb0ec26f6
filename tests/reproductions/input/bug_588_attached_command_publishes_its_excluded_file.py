"""A command with --exclude waits for a job without it, and succeeds with the excluded file's
records.

The file arrives after the job's submission. The job takes it because another file changes.
Control: no other file changes.
"""


from common import TIMEOUT_SECONDS, require, upload_file
from harness import KEY, create_records, run_script


def check_excluded_file(environment, is_control):
    environment.start_coordinator()
    upload_file("input/a.dat", create_records(1000, 1))
    arguments = ["submit", "--input", "input", "--output", "output", "--key", KEY]
    status, _ = environment.run_json(*arguments, "--detach")
    require(status == 0, f"submit has status={status}")
    excluded_records = create_records(1000, 2)
    upload_file("input/test.dat", excluded_records)
    client = environment.start_client("client", *arguments, "--exclude", "test.dat")
    if not is_control:
        upload_file("input/a.dat", create_records(1100, 1))
    environment.start_worker()
    status = client.wait(TIMEOUT_SECONDS)
    has_excluded_records = status == 0 and excluded_records[:100] in environment.read_output(
        "output")
    return has_excluded_records, (
        f"the command with --exclude has status={status}, "
        f"has_excluded_records={has_excluded_records}")


run_script(check_excluded_file)
