"""A week of nightly sorts on MinIO, with late files, and the billing run at its end."""

import collections
import csv
import subprocess
import sys

import pytest

from support.cluster import REPOSITORY
from support.nightly import Nights, run_nightly, split_records
from support.records import Job

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)

DAYS = [f"2027-03-{day:02}" for day in range(1, 8)]
HEADER = b"SCANS v2" + bytes(8)
SHARD_COUNT = 3


def run_billing(cluster, output_url, csv_path):
    """Returns the scan counts of the billing example, in the order of its rows."""
    subprocess.run([sys.executable, REPOSITORY / "examples/total_scans.py", output_url, csv_path,
                    "--shards", str(SHARD_COUNT)], check=True,
                   env={**cluster.environment, "PYTHONPATH": str(REPOSITORY / "python")})
    return [int(row["scan_count"]) for row in csv.DictReader(csv_path.read_text().splitlines())]


def test_billing_counts_each_scan_of_a_week_once(cluster, storage, tmp_path):
    cluster.start(2)
    nights = Nights(cluster, "--header-bytes", len(HEADER), "--exclude", "*.md5")

    def deliver_file(day, name):
        nights.deliver_file(day, name, HEADER)
        storage.write_file(f"scans/{day}/{name}.md5", b"d41d8cd98f00b204e9800998ecf8427e\n")

    for day in DAYS:
        deliver_file(day, "depot-a.dat")
        deliver_file(day, "depot-b.dat.gz")
        nights.sort_day(day)
    for day, name in [(DAYS[1], "depot-c.dat.gz"), (DAYS[4], "depot-c.dat.zst"),
                      (DAYS[1], "depot-d.dat")]:
        deliver_file(day, name)
        nights.sort_day(day)

    first_url, *other_urls = nights.list_output_urls()
    weekly_job = Job(storage, None, inputs=(f"sorted/{DAYS[0]}",), output="weekly",
                     options=tuple(part for url in other_urls for part in ("--input", url)))
    run_nightly(cluster, weekly_job)
    weekly_url = storage.get_url("weekly")

    expected_records = nights.list_expected_records()
    expected_totals = sorted(collections.Counter(
        record[:20] for record in expected_records).items())
    weekly_content = cluster.run_command("read", weekly_url).stdout
    assert sorted(split_records(weekly_content)) == expected_records
    assert run_billing(cluster, weekly_url, tmp_path / "totals.csv") == [
        count for _, count in expected_totals]

    # Reading the nightly outputs together gives the same, and each parcel is in one shard.
    shards = [cluster.run_command("read", first_url, *other_urls,
                                  "--shard", f"{index}/{SHARD_COUNT}").stdout
              for index in range(SHARD_COUNT)]
    assert b"".join(shards) == weekly_content
    assert [total for shard in shards for total in collections.Counter(
        record[:20] for record in split_records(shard)).items()] == expected_totals

    # The weekly output already holds every late file.
    repeated_job = Job(storage, None, inputs=("weekly",), output="twice",
                       options=("--input", storage.get_url(f"sorted/{DAYS[1]}-late-2")))
    assert "depot-d.dat" in run_nightly(cluster, repeated_job, expected_status=2).stderr
