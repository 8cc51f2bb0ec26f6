"""With another --null, a sync commits a partition with other columns, and the root is unreadable.

The control keeps --null, and the file is then refused.
"""

from common import run_check
from harness import WORKER_OPTIONS, require_success, run_rangesort, write_lines


def check_columns(is_control):
    command = ["dataset", "sync", *WORKER_OPTIONS, "--input", "in/{partition}",
               "--output", "sorted", "--key", "id"]
    write_lines("in/2027-03-01/scans.csv", ["id,weight", "P1,5"])
    require_success(*command)
    write_lines("in/2027-03-02/scans.csv", ["id,depot,weight", "P2,Lyon,NA"])
    sync = run_rangesort(*command, *([] if is_control else ["--null", "NA"]))
    read = run_rangesort("read", "sorted")
    return (sync.returncode == 0 and read.returncode != 0,
            f"sync status={sync.returncode}; read of the root: status={read.returncode}")


run_check(check_columns)
