"""The advised merge of an output and its repaired file still lists that file in omitted_files.

Control: the first job excludes the bad file, so that it omits nothing.
"""

from common import require, upload_file
from harness import KEY, create_records, list_names, run_script


def check_merge(environment, is_control):
    repaired_content = create_records(1000, 2)
    upload_file("input/a.dat", create_records(1000, 1))
    upload_file("input/b.dat", repaired_content[:50_050])
    options = ["--exclude", "b.dat"] if is_control else ["--max-bad-files", "1"]
    status, _ = environment.run_sort("--input", "input", "--output", "first", "--key", KEY,
                                     *options)
    require(status == 0, f"the first sort has status={status}")

    upload_file("input/b.dat", repaired_content)
    urls = ["first", "input/b.dat"]
    status, job = environment.run_sort("--input", *urls, "--output", "merged", "--key", KEY)
    require(status == 0 and environment.count_records("merged") == 2000,
            f"the merge has status={status}, or lacks records")
    omitted_names = list_names(job["omitted_files"])
    read_status = environment.run_command("read", "--strict", "merged").returncode
    verify_status, report = environment.run_json("verify", "merged", "--input", *urls)
    return (bool(omitted_names or read_status or verify_status),
            f"the merge has all 2000 records, omitted_files={omitted_names}, read --strict has "
            f"status={read_status}, verify --input has status={verify_status} and counts "
            f"input_record_count={report.get('input_record_count')}")


run_script(check_merge)
