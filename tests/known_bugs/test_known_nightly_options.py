"""Open bugs in the exclusions and day directories of the nightly script."""

import pytest

from support.known_bug import expect_bug, mark_known_bug
from support.nightly import Nights, run_nightly
from support.records import make_records

DAYS = ["2027-03-01", "2027-03-02", "2027-03-03"]
UNEXPECTED_CONTENT = make_records(10, seed=99).tobytes()


@pytest.fixture
def nights(cluster):
    cluster.start(1)
    return Nights(cluster, "--max-bad-files", 1)


@mark_known_bug(29)
def test_file_with_another_date_in_a_day_directory_hides_no_late_file(cluster, nights):
    def sort_day(day):
        job = nights.make_job(f"{day.replace('-', '/')}/*{day}*")
        run_nightly(cluster, job.replace(output=f"sorted/{day}"))

    nights.deliver_file("2027/03/01", f"a-{DAYS[0]}.dat")
    sort_day(DAYS[0])
    nights.deliver_file("2027/03/01", f"late-{DAYS[0]}.dat")
    nights.deliver_file("2027/03/02", f"a-{DAYS[1]}.dat")
    nights.storage.write_file(f"scans/2027/03/02/early-{DAYS[2]}.dat", UNEXPECTED_CONTENT)
    with expect_bug():
        sort_day(DAYS[1])
        nights.check_outputs()
