"""A job that follows a change of its input also takes new files that its own command refuses.

Case `format`: a CSV file arrives among *.log files, and is sorted as lines. Case `deduplicated`: an
output of --unique arrives, and --duplicate-files skip drops its source file. Control: no file of
the job changes, so the new files are late.
"""

from common import require, upload_file
from harness import KEY, create_records, run_script


def check_new_files(environment, is_control):
    environment.start_coordinator()  # The jobs wait, since there is no worker yet.
    upload_file("logs/a.log", b"b\na\n")
    upload_file("scans/a.dat",
                b"".join(b"%020d%079d\n" % (index // 2, index) for index in range(1000)))
    upload_file("scans/z.dat", create_records(10, 1))
    commands = [["submit", "--input", "logs"],
                ["submit", "--input", "scans", "--key", KEY, "--duplicate-files", "skip"]]
    jobs = [environment.run_json(*command, "--output", f"output-{index}", "--detach")[1]
            for index, command in enumerate(commands)]
    require(all("job_id" in job for job in jobs), "a submission was refused")

    upload_file("logs/report.csv", b"depot,count\nLyon,2\n")
    status, _ = environment.run_sort("--input", "scans/a.dat", "--output", "scans/unique",
                                     "--key", f"parcel={KEY}", "--unique", "parcel")
    require(status == 0, f"the sort with --unique has status={status}")
    if not is_control:
        upload_file("logs/a.log", b"b\na\nc\n")
        upload_file("scans/z.dat", create_records(11, 2))
    environment.start_worker()
    statuses = [environment.run_json("wait", job["job_id"])[0] for job in jobs]
    new_statuses = [environment.run_json(*command, "--output", f"new-{index}")[0]
                    for index, command in enumerate(commands)]
    require(all(new_statuses), f"new jobs on that input have statuses={new_statuses}")
    has_csv_records = statuses[0] == 0 and b"Lyon,2" in environment.read_output("output-0")
    record_count = environment.count_records("output-1") if statuses[1] == 0 else None
    return has_csv_records or (record_count is not None and record_count < 1010), (
        f"format: status={statuses[0]} has_csv_records={has_csv_records}; deduplicated: "
        f"status={statuses[1]} record_count={record_count} of at least 1010; new jobs have "
        f"statuses={new_statuses}")


run_script(check_new_files)
