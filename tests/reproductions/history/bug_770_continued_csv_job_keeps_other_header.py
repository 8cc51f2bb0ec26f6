"""The ranges of a continued CSV job must start with the header of its first input file.

With --control, the job is not prepared.
"""

from common import require
from harness import create_csv, run_script

FIRST_HEADER = '"parcel","time","depot"\r\n'


def run_test(cluster, is_control):
    cluster.write_csv_files()
    cluster.start_coordinator()
    cluster.start_worker("worker")
    require(is_control or cluster.submit_csv_job("--prepare")[0] == 0, "submit --prepare failed")
    cluster.write_file("input/brest.csv", create_csv(100, 9, FIRST_HEADER))
    require(cluster.submit_csv_job()[0] == 0, "submit failed")
    with open(cluster.get_path("output/part-00000.csv"), newline="") as file:
        header = file.readline()
    return header != FIRST_HEADER, (
        f"the first file has header={FIRST_HEADER!r}, the output {header!r}")


run_script(run_test)
