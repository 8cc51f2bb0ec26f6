"""An output with --compression zstd is accepted inside the glob of its own input.

Control: the files, the glob and the output are uncompressed.
"""

import zstandard

from common import upload_file
from harness import KEY, create_records, get_error_message, list_names, run_script


def check_output_inside_glob(environment, is_control):
    records = create_records(1000, 1)
    extension = ".dat" if is_control else ".dat.zst"
    upload_file(f"scans/lyon/a{extension}", records if is_control else zstandard.compress(records))
    arguments = ["--input", f"scans/*/*{extension}", "--output", "scans/sorted", "--key", KEY,
                 "--compression", "none" if is_control else "zstd"]
    status, job = environment.run_sort(*arguments)
    if status != 0:
        return False, f"status={status} error={get_error_message(job)!r}"
    status, job = environment.run_sort(*arguments)
    return True, (
        f"the output is published inside its input; the same command then has status={status} and "
        f"late_files={list_names(job.get('late_files'))}")


run_script(check_output_inside_glob)
