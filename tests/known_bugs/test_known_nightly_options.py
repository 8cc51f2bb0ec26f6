"""Open bugs in the exclusions and day directories of the nightly script."""

import pytest

from support.checker import read_manifest
from support.known_bug import expect_bug, mark_known_bug
from support.nightly import Nights, run_nightly
from support.records import make_records

DAYS = ["2027-03-01", "2027-03-02", "2027-03-03"]
UNEXPECTED_CONTENT = make_records(10, seed=99).tobytes()


@pytest.fixture
def nights(cluster):
    cluster.start(1)
    return Nights(cluster, "--max-bad-files", 1)


def sort_first_night(nights, *options):
    for day in DAYS[:2]:
        nights.deliver_file(day, "a.dat")
    nights.sort_day(DAYS[0], *options)


def write_config(nights, text):
    path = nights.cluster.directory / "job.toml"
    path.write_text(text)
    nights.options += ("--config", path)


@mark_known_bug(122)
def test_new_patterns_and_header_prefix_of_the_config_apply_to_every_night(nights):
    sort_first_night(nights)
    nights.storage.write_file(f"scans/{DAYS[0]}/replay.dat", UNEXPECTED_CONTENT)
    nights.deliver_file(DAYS[0], "b.dat", b"HDR".ljust(64))
    write_config(nights, 'exclude = ["replay.dat"]\nheader_bytes = 64\nheader_prefix = "HDR"\n')
    result = nights.sort_day(DAYS[1], expected_status=None)
    assert DAYS[1] in nights.list_outputs()
    with expect_bug():
        assert result.returncode == 0, result.stderr
        nights.check_outputs()


@mark_known_bug(122)
def test_config_exclusion_that_matches_a_sorted_file_blocks_no_late_file(nights):
    nights.deliver_file(DAYS[0], "test-1.dat")
    sort_first_night(nights)
    nights.storage.write_file(f"scans/{DAYS[0]}/test-2.dat", UNEXPECTED_CONTENT)
    nights.deliver_file(DAYS[0], "b.dat")
    write_config(nights, 'exclude = ["test-*"]\n')
    for day in (DAYS[1], DAYS[0]):
        nights.sort_day(day, expected_status=None)
    assert DAYS[1] in nights.list_outputs()
    with expect_bug():
        nights.check_outputs()


@mark_known_bug(122)
def test_malformed_file_that_the_config_excludes_is_not_listed_as_omitted(nights):
    sort_first_night(nights)
    nights.deliver_file(DAYS[0], "b.dat")
    nights.storage.write_file(f"scans/{DAYS[0]}/b.dat.log", b"log")
    write_config(nights, 'exclude = ["*.log"]\n')
    nights.sort_day(DAYS[1], expected_status=None)
    nights.sort_day(DAYS[0])
    nights.check_outputs()
    manifest = read_manifest(nights.make_job(f"{DAYS[0]}-late-1"))
    with expect_bug():
        assert not manifest.get("omitted_files")


@mark_known_bug(122)
def test_repeat_that_sorts_a_late_file_does_not_restore_an_ended_exclusion(cluster, nights):
    nights.deliver_file(DAYS[0], "b.dat")
    sort_first_night(nights, "--exclude", "b*")
    job = nights.make_job(DAYS[0], "--exclude-sorted", *nights.list_output_urls())
    run_nightly(cluster, job.replace(output=f"sorted/{DAYS[0]}-late-1"))
    nights.deliver_file(DAYS[0], "c.dat")
    nights.sort_day(DAYS[0], "--exclude", "b*")
    nights.deliver_file(DAYS[0], "b2.dat")
    nights.sort_day(DAYS[1])
    with expect_bug():
        nights.check_outputs()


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
