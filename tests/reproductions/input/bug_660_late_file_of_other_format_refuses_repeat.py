"""A late file with the extension of another format makes the command of a finished CSV job exit
with 2.

Control: the late file is CSV.
"""

from common import require, upload_file
from harness import get_error_message, list_names, run_script


def check_late_file(environment, is_control):
    upload_file("input/a.csv", b"parcel,depot\n2,Lyon\n1,Metz\n")
    arguments = ["--input", "input", "--output", "output", "--key", "parcel"]
    status, _ = environment.run_sort(*arguments)
    require(status == 0, f"the first sort has status={status}")
    late_name = "b.csv" if is_control else "transfer.log"
    upload_file(f"input/{late_name}", b"parcel,depot\n3,Nice\n" if is_control else b"sent 1 file\n")
    status, job = environment.run_sort(*arguments)
    late_names = list_names(job.get("late_files"))
    return (status != 0 or late_names != [late_name],
            f"status={status} late_files={late_names} error={get_error_message(job)[-110:]!r}")


run_script(check_late_file)
