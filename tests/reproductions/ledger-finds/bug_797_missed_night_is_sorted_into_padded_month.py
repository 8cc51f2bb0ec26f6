"""The nightly command of 1 October sorts a missed 30 September into month=09, beside month=9.

--control: the same with 31 August and 1 September.
"""

from common import IS_CONTROL
from harness import run_check
from workspace import RECORD_SIZE, make_records


def check_month(workspace):
    nights = ["2027-08-30", "2027-08-31", "2027-09-01"] if IS_CONTROL else [
        "2027-09-29", "2027-09-30", "2027-10-01"]
    with workspace.run_cluster() as address:
        for index, night in enumerate(nights):
            workspace.write_file("depot.dat", make_records(index, 500), night)
            if index != 1:
                result = workspace.run_command("dataset", "nightly", "--coordinator", address,
                                               "--key", "0:10", "--input", f"in/{night}",
                                               "--output",
                                               f"out/year=2027/month={int(night[5:7])}/{night}",
                                               expected_status=None if index else 0)
    glob = f"year=2027/month={int(nights[0][5:7])}/*"
    read = workspace.run_command("read", "out", "--partition", glob, "--strict",
                                 expected_status=None)
    record_count = len(read.stdout) // RECORD_SIZE
    months = sorted(path.name for path in (workspace.directory / "out/year=2027").iterdir())
    return read.returncode == 0 and record_count != 1000, (
        f"nightly exit_status={result.returncode}, strict read exit_status={read.returncode}, "
        f"record_count={record_count}, expected=1000, directories={months}")


run_check(check_month)
