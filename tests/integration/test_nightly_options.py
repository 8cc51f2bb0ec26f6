"""Which options and URLs the late jobs of rangesort-nightly get."""

import re
import subprocess

import pytest
import xxhash

from support.checker import read_manifest
from support.cluster import BINARY
from support.namespace import Namespace
from support.nightly import SCRIPT, SEARCH_PATH, Nights, get_nightly_arguments, run_nightly
from support.process import TIMEOUT_SECONDS
from support.records import make_records

DAYS = ["2027-03-01", "2027-03-02", "2027-03-03"]


@pytest.fixture
def nights(cluster):
    cluster.start(1)
    created = Nights(cluster)
    for day in DAYS[:2]:
        created.deliver_file(day, "a.dat")
    return created


def write_unexpected_file(nights, path):
    nights.storage.write_file(f"scans/{path}", make_records(10, seed=99).tobytes())


def write_config(nights, text):
    path = nights.cluster.directory / "job.toml"
    path.write_text(text)
    nights.options = ("--config", path)


@pytest.mark.all_storages
@pytest.mark.parametrize("is_late", [False, True], ids=["punctual", "late"])
def test_file_that_a_night_excluded_stays_excluded(nights, is_late):
    if is_late:
        nights.sort_day(DAYS[0])
    write_unexpected_file(nights, f"{DAYS[0]}/replay.dat")
    for _ in range(2):
        nights.sort_day(DAYS[0], "--exclude", "other.dat", "replay.dat")
    assert len(nights.list_outputs()) == 1 + is_late
    for name in ("b.dat", "c.dat"):
        nights.deliver_file(DAYS[0], name)
        nights.sort_day(DAYS[1])
        nights.check_outputs()


def test_patterns_on_the_command_line_apply_to_their_night_alone(nights):
    nights.sort_day(DAYS[0])
    nights.deliver_file(DAYS[0], "b.dat")
    write_unexpected_file(nights, f"{DAYS[1]}/b.dat")
    nights.sort_day(DAYS[1], "--exclude=b.dat")
    nights.check_outputs()
    write_unexpected_file(nights, f"{DAYS[0]}/c.dat.bak")
    nights.deliver_file(DAYS[2], "a.dat")
    assert "c.dat.bak" in nights.sort_day(DAYS[2], "--include", "*.bak", expected_status=4).stderr
    nights.check_outputs()


def test_pattern_on_the_command_line_hides_no_missed_night(nights):
    nights.deliver_file(DAYS[1], "b.dat")
    result = nights.sort_day(DAYS[1], "--exclude", "a.dat", expected_status=4)
    assert f"{DAYS[0]} is not sorted" in result.stderr


def test_new_patterns_and_header_prefix_of_the_config_apply_to_every_night(nights):
    nights.sort_day(DAYS[0])
    nights.deliver_file(DAYS[0], "b.dat", b"HDR".ljust(64))
    write_config(nights, 'exclude = ["replay.dat"]\nheader_bytes = 64\nheader_prefix = "HDR"\n')
    nights.sort_day(DAYS[1])
    write_unexpected_file(nights, f"{DAYS[0]}/replay.dat")
    nights.sort_day(DAYS[1])
    nights.check_outputs()
    nights.deliver_file(DAYS[0], "c.dat")
    nights.sort_day(DAYS[1])
    nights.check_outputs()


def test_config_exclusion_that_matches_a_sorted_file_blocks_no_late_file(nights):
    nights.deliver_file(DAYS[0], "test-1.dat")
    nights.sort_day(DAYS[0])
    write_unexpected_file(nights, f"{DAYS[0]}/test-2.dat")
    nights.deliver_file(DAYS[0], "b.dat")
    write_config(nights, 'exclude = ["test-*"]\n')
    nights.sort_day(DAYS[1])
    nights.check_outputs()


def test_malformed_file_that_the_config_excludes_is_not_listed_as_omitted(nights):
    nights.sort_day(DAYS[0])
    nights.deliver_file(DAYS[0], "b.dat")
    nights.storage.write_file(f"scans/{DAYS[0]}/b.dat.log", b"log")
    write_config(nights, 'exclude = ["*.log"]\nmax_bad_files = 1\n')
    nights.sort_day(DAYS[1])
    nights.check_outputs()
    assert not read_manifest(nights.make_job(f"{DAYS[0]}-late-1")).get("omitted_files")


@pytest.mark.all_storages
def test_exclusion_of_a_failed_repeat_lasts(nights):
    nights.sort_day(DAYS[0])
    for name in ("replay.dat", "b.dat.part"):
        write_unexpected_file(nights, f"{DAYS[0]}/{name}")
    nights.sort_day(DAYS[0], "--exclude", "replay.dat", expected_status=4)
    nights.storage.delete_file(f"scans/{DAYS[0]}/b.dat.part")
    nights.deliver_file(DAYS[0], "b.dat")
    nights.sort_day(DAYS[1], RANGESORT_NIGHTLY_VERIFY="full")
    nights.check_outputs()


def test_plain_repeat_keeps_the_exclusion_of_an_earlier_repeat_until_it_is_ended(nights):
    nights.sort_day(DAYS[0])
    replayed = nights.deliver_file(DAYS[0], "replay.dat")
    nights.sort_day(DAYS[0], "--exclude", "replay*")
    nights.deliver_file(DAYS[0], "b.dat")
    del nights.deliveries[2]
    nights.sort_day(DAYS[0], expected_status=4)
    nights.sort_day(DAYS[1])
    nights.check_outputs()
    end_exclusion(nights)
    nights.deliveries.append(replayed)
    nights.deliver_file(DAYS[0], "replay-2.dat")
    nights.sort_day(DAYS[0])
    nights.check_outputs()


def test_exclusion_of_a_repeat_lasts_if_its_file_arrives_afterwards(nights):
    nights.sort_day(DAYS[0])
    nights.sort_day(DAYS[0], "--exclude", "replay.dat", RANGESORT_NIGHTLY_VERIFY="full")
    write_unexpected_file(nights, f"{DAYS[0]}/replay.dat")
    nights.sort_day(DAYS[1])
    nights.check_outputs()


@pytest.mark.parametrize("has_late_file", [False, True], ids=["no_late_file", "late_file"])
def test_new_first_output_overrides_the_patterns_of_a_remaining_late_output(nights, has_late_file):
    for name in ("b.dat", "c.dat"):
        nights.deliver_file(DAYS[0], name)
        nights.sort_day(DAYS[0])
    nights.delete_output(DAYS[0])
    write_unexpected_file(nights, f"{DAYS[0]}/replay.dat")
    nights.sort_day(DAYS[0], "--exclude", "replay.dat")
    if has_late_file:
        nights.deliver_file(DAYS[0], "d.dat")
        nights.sort_day(DAYS[0], "--exclude", "replay.dat")
    nights.sort_day(DAYS[1])
    nights.check_outputs()


def test_repeat_that_sorts_a_late_file_does_not_restore_an_ended_exclusion(cluster, nights):
    nights.deliver_file(DAYS[0], "b.dat")
    nights.sort_day(DAYS[0], "--exclude", "b*")
    job = nights.make_job(DAYS[0], "--exclude-sorted", *nights.list_output_urls())
    run_nightly(cluster, job.replace(output=f"sorted/{DAYS[0]}-late-1"))
    nights.deliver_file(DAYS[0], "c.dat")
    nights.sort_day(DAYS[0], "--exclude", "b*")
    write_unexpected_file(nights, f"{DAYS[0]}/b3.dat")
    nights.deliver_file(DAYS[0], "b2.dat")
    nights.sort_day(DAYS[0], "--exclude", "b*", "b3.dat", expected_status=4)
    nights.sort_day(DAYS[1])
    nights.check_outputs()


def test_exclusion_in_the_config_of_one_night_does_not_persist_in_another(nights):
    nights.sort_day(DAYS[0])
    nights.deliver_file(DAYS[0], "north.dat")
    write_config(nights, 'exclude = ["south*"]\n')
    nights.sort_day(DAYS[1])
    write_config(nights, "")
    nights.deliver_file(DAYS[0], "south.dat")
    nights.deliver_file(DAYS[2], "a.dat")
    nights.sort_day(DAYS[2])
    nights.check_outputs()


@pytest.mark.parametrize("case", ["config", "unfinished_upload"])
def test_repeat_without_a_new_file_records_its_exclusion(nights, case):
    nights.options = ("--max-bad-files", 1)
    nights.sort_day(DAYS[0])
    write_unexpected_file(nights, f"{DAYS[0]}/replay.dat")
    for _ in range(2):
        if case == "config":
            write_config(nights, 'exclude = ["replay.dat"]\n')
            nights.sort_day(DAYS[0])
        else:
            write_unexpected_file(nights, f"{DAYS[0]}/b.dat.part")
            nights.sort_day(DAYS[0], "--exclude", "replay.dat", expected_status=4)
            nights.storage.delete_file(f"scans/{DAYS[0]}/b.dat.part")
    assert len(nights.list_outputs()) == 2
    nights.options = ()
    nights.sort_day(DAYS[1])
    nights.check_outputs()


def test_late_output_without_the_pattern_ends_an_exclusion(cluster, nights):
    nights.storage.write_file(f"scans/{DAYS[0]}/b.dat", bytes(7))
    nights.sort_day(DAYS[0], "--exclude", "b*")
    nights.deliver_file(DAYS[0], "b.dat")
    assert "#end-an-exclusion" in nights.sort_day(DAYS[0], expected_status=2).stderr
    job = nights.make_job(DAYS[0], "--exclude-sorted", *nights.list_output_urls())
    run_nightly(cluster, job.replace(output=f"sorted/{DAYS[0]}-late-1"))
    nights.deliver_file(DAYS[0], "b2.dat")
    nights.sort_day(DAYS[1])
    nights.check_outputs()
    nights.sort_day(DAYS[0], "--exclude", "b*")
    nights.check_outputs()


@pytest.mark.parametrize("case", ["dated", "tilde"])
def test_config_exclusion_is_read_from_the_file_that_the_job_uses(cluster, nights, case):
    def sort_day(day):
        path = cluster.directory / f"{day}.toml" if case == "dated" else "~/job.toml"
        nights.sort_day(day, f"--config={path}", HOME=str(cluster.directory))

    config = cluster.directory / (f"{DAYS[0]}.toml" if case == "dated" else "job.toml")
    for path in (config, cluster.directory / f"{DAYS[1]}.toml"):
        path.write_text("")
    sort_day(DAYS[0])
    write_unexpected_file(nights, f"{DAYS[0]}/replay.dat")
    config.write_text('exclude = ["replay.dat"]\n')
    sort_day(DAYS[1])
    nights.check_outputs()


@pytest.mark.parametrize("names", [["b2.dat"], ["b2.dat", "c.dat"]], ids=["alone", "with_other"])
def test_repeat_does_not_restore_an_ended_exclusion_of_a_late_file(cluster, nights, names):
    nights.deliver_file(DAYS[0], "b.dat")
    nights.sort_day(DAYS[0], "--exclude", "b*")
    job = nights.make_job(DAYS[0], "--exclude-sorted", *nights.list_output_urls())
    run_nightly(cluster, job.replace(output=f"sorted/{DAYS[0]}-late-1"))
    nights.sort_day(DAYS[0], "--exclude", "b*")
    for name in names:
        nights.deliver_file(DAYS[0], name)
    result = nights.sort_day(DAYS[0], "--exclude", "b*", expected_status=4)
    nights.sort_day(DAYS[1])
    nights.check_outputs()
    assert "#end-an-exclusion" in result.stderr


def sort_day_directory(nights, directory, day, output, expected_status=0):
    job = nights.make_job(f"{directory}/*{day}*").replace(output=f"sorted/{output}")
    return run_nightly(nights.cluster, job, expected_status)


@pytest.mark.parametrize("layout", ["dated_outputs", "unpadded", "flat_outputs", "missed_night"])
def test_file_with_another_date_in_a_day_directory_hides_no_other_night(cluster, layout):
    cluster.start(1)
    nights = Nights(cluster)
    days = ["2027-10-09", "2027-10-10"]
    directories = ["2027/10/9" if layout == "unpadded" else "2027/10/09", "2027/10/10"]

    def sort_day(index, expected_status=0):
        parent = "" if layout == "flat_outputs" else f"{directories[index]}/"
        return sort_day_directory(nights, directories[index], days[index], parent + days[index],
                                  expected_status)

    nights.deliver_file(directories[0], f"a-{days[0]}.dat")
    if layout != "missed_night":
        sort_day(0)
    nights.deliver_file(directories[0], f"late-{days[0]}.dat")
    nights.deliver_file(directories[1], f"a-{days[1]}.dat")
    nights.copy_file(f"{directories[0]}/a-{days[0]}.dat", f"{directories[1]}/copy-{days[1]}.dat")
    write_unexpected_file(nights, f"{directories[1]}/early-2027-10-11.dat")
    if layout != "flat_outputs":
        assert f"{directories[1]}/*2027-10-11*" in sort_day(1, expected_status=2).stderr
        nights.storage.delete_file(f"scans/{directories[1]}/early-2027-10-11.dat")
    if layout == "missed_night":
        sort_day(0)
    sort_day(1)
    nights.check_outputs()


def test_day_directory_with_an_excluded_file_of_another_date_is_prepared_and_sorted(cluster):
    cluster.start(1)
    nights = Nights(cluster, "--exclude", "*.log")
    for day in DAYS[:2]:
        directory = day.replace("-", "/")
        nights.deliver_file(directory, f"a-{day}.dat")
        write_unexpected_file(nights, f"{directory}/transfer-2027-02-28.log")
        nights.storage.write_file(f"scans/{directory}/{DAYS[2]}.done", b"")
        job = nights.make_job(f"{directory}/*{day}*").replace(output=f"sorted/{directory}/{day}")
        result = run_nightly(cluster, job.replace(options=(*job.options, "--prepare")))
        assert '"state":"prepared"' in result.stdout
        run_nightly(cluster, job)
        nights.deliver_file(directory, f"late-{day}.dat")
    run_nightly(cluster, job)
    nights.deliver_file("2027/03/01", f"later-{DAYS[0]}.dat")
    run_nightly(cluster, job)
    nights.check_outputs()


def sort_urgent_file(nights, is_late, *options):
    """Sorts one file of the first night into another output, which that night then excludes."""
    if is_late:
        nights.sort_day(DAYS[0])
    records = nights.deliver_file(DAYS[0], "urgent.dat")
    nights.cluster.run_job(nights.make_job(f"{DAYS[0]}/urgent.dat").replace(
        output="sorted/urgent", records=records))
    for _ in range(2):
        nights.sort_day(DAYS[0], "--exclude-sorted", nights.storage.get_url("sorted/urgent"),
                        *options)
    # One empty output records the exclusion, and another the file.
    assert len(nights.list_outputs()) == 2 + 2 * is_late


def end_exclusion(nights, *options):
    job = nights.make_job(DAYS[0], *options, "--exclude-sorted",
                          nights.storage.get_url(f"sorted/{DAYS[0]}"))
    late_index = sum(name.startswith(DAYS[0]) for name in nights.list_outputs())
    job = job.replace(output=f"sorted/{DAYS[0]}-late-{late_index}")
    run_nightly(nights.cluster, job)
    return job


@pytest.mark.parametrize("is_late", [False, True], ids=["punctual", "late"])
def test_file_that_a_night_left_to_another_output_is_not_sorted_again(nights, is_late):
    sort_urgent_file(nights, is_late)
    nights.deliver_file(DAYS[0], "b.dat")
    nights.sort_day(DAYS[1])
    nights.check_outputs()
    nights.delete_output("urgent")
    assert "sorted/urgent, which is missing" in nights.sort_day(DAYS[1], expected_status=4).stderr
    end_exclusion(nights, "--duplicate-files", "keep")
    nights.deliver_file(DAYS[0], "c.dat")
    nights.sort_day(DAYS[1])
    nights.check_outputs()


@pytest.mark.parametrize("command", ["repeat", "end_exclusion"])
def test_own_command_does_not_sort_a_file_that_its_night_left_to_another_output(nights, command):
    if command == "repeat":
        sort_urgent_file(nights, True)
        nights.deliver_file(DAYS[0], "b.dat")
        nights.sort_day(DAYS[0])
    else:
        nights.deliver_file(DAYS[0], "b.dat")
        sort_urgent_file(nights, False, "--exclude", "b.dat")
        end_exclusion(nights)
    nights.sort_day(DAYS[1])
    nights.check_outputs()


@pytest.mark.parametrize("is_late", [False, True], ids=["punctual", "late"])
def test_next_night_does_not_sort_the_file_of_a_moved_output_again(nights, is_late):
    sort_urgent_file(nights, is_late)
    (nights.storage.root / "sorted/urgent").rename(nights.storage.root / "sorted/billed")
    nights.deliver_file(DAYS[0], "b.dat")
    assert "sorted/urgent, which is missing" in nights.sort_day(DAYS[1], expected_status=4).stderr
    nights.sort_day(DAYS[0], "--exclude-sorted", nights.storage.get_url("sorted/billed"))
    nights.deliver_file(DAYS[0], "c.dat")
    nights.sort_day(DAYS[1])
    nights.check_outputs()


def test_next_night_does_not_sort_the_file_of_a_moved_output_whose_url_is_reused(nights):
    sort_urgent_file(nights, False)
    (nights.storage.root / "sorted/urgent").rename(nights.storage.root / "sorted/billed")
    nights.cluster.run_job(nights.make_job("claims").replace(
        output="sorted/urgent", records=nights.deliver_file("claims", "a.dat")))
    assert "was replaced" in nights.sort_day(DAYS[1], expected_status=4).stderr
    nights.sort_day(DAYS[0], "--exclude-sorted", nights.storage.get_url("sorted/billed"))
    nights.deliver_file(DAYS[0], "b.dat")
    nights.sort_day(DAYS[1])
    nights.check_outputs()


def test_excluded_output_that_is_sorted_again_blocks_no_late_file(nights):
    sort_urgent_file(nights, False)
    nights.delete_output("urgent")
    nights.cluster.run_job(nights.make_job(f"{DAYS[0]}/urgent.dat").replace(
        output="sorted/urgent", records=nights.deliveries[-1]))
    nights.deliver_file(DAYS[0], "b.dat")
    nights.sort_day(DAYS[1])
    nights.check_outputs()


def test_output_that_is_deleted_with_its_file_does_not_affect_the_next_night(nights):
    sort_urgent_file(nights, False)
    nights.delete_output("urgent")
    nights.storage.delete_file(f"scans/{DAYS[0]}/urgent.dat")
    nights.deliveries.pop()
    nights.sort_day(DAYS[1])
    nights.check_outputs()


def test_input_list_of_the_config_applies_to_its_night_alone(cluster, nights):
    path = cluster.directory / "list.txt"
    write_config(nights, f'input_list = "{path}"\n')
    for day in DAYS[:2]:
        nights.deliver_file(f"partner/{day}", "a.dat")
        path.write_text(nights.storage.get_url(f"scans/partner/{day}"))
        nights.sort_day(day)
    assert nights.list_outputs() == DAYS[:2]
    nights.check_outputs()


def test_same_day_of_last_month_does_not_make_a_day_directory_constant(cluster):
    cluster.start(1)
    nights = Nights(cluster)
    paths = [f"{day.replace('-', '/')}/{day}" for day in ("2027-02-02", *DAYS[:2])]
    for path in paths[:2]:
        nights.deliver_file(path, "a.dat")
        nights.sort_day(path, RANGESORT_NIGHTLY_WINDOW_DAYS="0")
    nights.copy_file(f"{paths[1]}/a.dat", f"{paths[2]}/copy.dat")
    # A preparation excludes the same outputs, and takes fewer commands.
    result = nights.sort_day(paths[2], "--prepare", RANGESORT_NIGHTLY_WINDOW_DAYS="28")
    assert "copy.dat: an output in --exclude-sorted holds" in result.stderr


def test_depot_number_in_input_and_output_urls_is_accepted(cluster):
    cluster.start(1)
    nights = Nights(cluster)
    for path in ("1/2027-10-01", "2/2027-10-01", "2/2027-10-02"):
        nights.deliver_file(f"2027/10/{path}", "a.dat")
        nights.sort_day(f"2027/10/{path}")
    nights.check_outputs()


def test_repeat_that_adds_a_header_prefix_sorts_the_file_without_a_header(nights):
    day = "2027-04-01"
    nights.deliveries.clear()
    nights.deliver_file(day, "a.dat", b"HDR".ljust(64))
    nights.deliver_file(day, "b.dat")
    nights.options = ("--max-bad-files", 1, "--header-bytes", 64)
    nights.sort_day(day, expected_status=4)
    nights.sort_day(day, "--header-prefix", "HDR")
    nights.check_outputs()


def test_next_night_applies_an_added_header_prefix(nights):
    days = ["2027-04-01", "2027-04-02"]
    nights.deliveries.clear()
    nights.deliver_file(days[0], "a.dat", b"HDR".ljust(100))
    nights.sort_day(days[0], "--header-bytes", 100)
    for day in days:
        nights.deliver_file(day, "b.dat")
    nights.options = ("--header-bytes", 100, "--header-prefix", "HDR")
    for day in reversed(days):
        nights.sort_day(day)
        nights.check_outputs()


@pytest.mark.parametrize("options", [(), ("--header-bytes", 100)], ids=["none", "every_file"])
def test_repeat_whose_header_options_read_a_sorted_file_differently_is_refused(nights, options):
    nights.deliver_file(DAYS[0], "b.dat.gz", b"HDR".ljust(100))
    nights.sort_day(DAYS[0], *options)
    result = nights.sort_day(DAYS[0], "--header-bytes", 100, "--header-prefix", "HDR",
                             expected_status=2)
    assert f"{'a.dat' if options else 'b.dat.gz'} with header_bytes=" in result.stderr


def sort_late_files_as_release_1_2(nights, *options):
    path = f"{end_exclusion(nights, *options).output}/_inputs.json"
    content = re.sub(rb'"transient_exclude":\s*\[\s*\],', b"", nights.storage.read_file(path))[:-20]
    checksum = xxhash.xxh3_64_hexdigest(content).encode()
    nights.storage.write_file(path, content + checksum + b'"\n}\n')


def test_pattern_in_a_late_output_of_release_1_2_is_not_inherited(nights):
    nights.sort_day(DAYS[0])
    nights.deliver_file(DAYS[0], "b.dat")
    sort_late_files_as_release_1_2(nights, "--exclude", "c.dat")
    nights.deliver_file(DAYS[0], "c.dat")
    nights.sort_day(DAYS[1])
    nights.check_outputs()


@pytest.mark.parametrize("options", [(), ("--exclude", "*.log")], ids=["no_pattern", "pattern"])
def test_late_output_of_release_1_2_ends_only_the_exclusions_of_its_files(nights, options):
    nights.deliver_file(DAYS[0], "b1.dat")
    nights.sort_day(DAYS[0], "--exclude", "b*", "replay*", "*.log")
    sort_late_files_as_release_1_2(nights, *options)
    nights.deliver_file(DAYS[0], "b2.dat")
    write_unexpected_file(nights, f"{DAYS[0]}/replay.dat")
    nights.sort_day(DAYS[1])
    nights.check_outputs()


def test_late_output_of_one_named_file_does_not_set_the_options_of_its_night(cluster, nights):
    write_unexpected_file(nights, f"{DAYS[0]}/replay.dat")
    nights.sort_day(DAYS[0], "--exclude", "replay.dat")
    records = nights.deliver_file(DAYS[0], "b.dat", bytes(100))
    job = nights.make_job(f"{DAYS[0]}/b.dat", "--header-bytes", 100)
    cluster.run_job(job.replace(output=f"sorted/{DAYS[0]}-late-1", records=records))
    nights.deliver_file(DAYS[0], "c.dat")
    nights.sort_day(DAYS[1])
    nights.check_outputs()


def test_input_of_another_series_is_not_sorted_if_its_dry_runs_fail(cluster):
    """The earlier output has an input URL that resembles neither form of the day directory."""
    cluster.start(1)
    nights = Nights(cluster)
    write_unexpected_file(nights, "2027/10/1/2027-10-01/other.dat")
    jobs = [nights.make_job(directory).replace(output=f"sorted/{day}") for directory, day
            in (("archive", "2027-10-01"), ("2027/10/2/2027-10-02", "2027-10-02"))]
    for job in jobs:
        nights.deliver_file(job.inputs[0].removeprefix("scans/"), "a.dat")
    run_nightly(cluster, jobs[0])
    run_nightly(cluster, jobs[1], expected_status=4)
    cluster.run_client("drain", cluster.list_workers()[0]["worker_id"])
    result = run_nightly(cluster, jobs[1].replace(options=("--timeout", "1s")), expected_status=4,
                         RANGESORT_NIGHTLY_VERIFY="none", RANGESORT_NIGHTLY_ATTEMPTS="1")
    assert "another series" in result.stderr
    assert len(cluster.run_client("status")["jobs"]) == 2


def test_command_needs_no_home_variable_and_accepts_a_piped_config(cluster, nights):
    cluster.environment.pop("HOME")
    for day in DAYS[:2]:
        write_unexpected_file(nights, f"{day}/replay.dat")
        # A date in only one URL leaves out the locks, which would be in the user's real home.
        job = nights.make_job(day, "--config", "/dev/stdin").replace(output=f"sorted/{day[5:]}")
        subprocess.run([SCRIPT, *get_nightly_arguments(cluster.coordinator_addresses[0], job)],
                       env={**cluster.environment, "PATH": SEARCH_PATH}, check=True,
                       input=b'exclude = ["replay.dat"]\n', timeout=TIMEOUT_SECONDS)
    nights.check_outputs()


def test_repeat_with_a_header_for_every_file_is_refused(nights):
    nights.sort_day(DAYS[0])
    nights.deliver_file(DAYS[0], "b.dat")
    nights.sort_day(DAYS[0], "--header-bytes", 100, expected_status=2)
    nights.sort_day(DAYS[1])
    nights.check_outputs()


def test_repeat_with_another_compression_checks_the_count(nights):
    nights.sort_day(DAYS[0])
    result = nights.sort_day(DAYS[0], "--compression", "zstd", "--expect-records", 999,
                             expected_status=4)
    assert "record_count=2000, not 999" in result.stderr
    nights.sort_day(DAYS[0], "--compression", "zstd", "--expect-records", 2000)


def test_config_with_the_date_in_its_name_need_not_exist_for_other_nights(cluster, nights):
    for day in DAYS[:2]:
        (cluster.directory / f"{day}.toml").write_text("max_bad_files = 1\n")
        nights.sort_day(day, "--config", cluster.directory / f"{day}.toml")
    nights.check_outputs()


@pytest.mark.parametrize("content", ["foreign_file", "nothing"])
def test_directory_without_a_manifest_is_no_invisible_output(nights, content):
    write_config(nights, "allow_empty = true\n")
    (nights.storage.root / f"sorted/{DAYS[2]}").mkdir(parents=True)
    if content == "foreign_file":
        nights.storage.write_file(f"sorted/{DAYS[2]}/part-0", make_records(10).tobytes())
    nights.sort_day(DAYS[0])
    assert nights.list_outputs() == [DAYS[0]]


def test_late_output_after_a_gap_refuses_a_new_first_output(nights):
    for name in ("b.dat", "c.dat", "d.dat"):
        nights.deliver_file(DAYS[0], name)
        nights.sort_day(DAYS[0])
    for suffix in ("", "-late-1"):
        nights.delete_output(DAYS[0] + suffix)
    assert f"{DAYS[0]}-late-2" in nights.sort_day(DAYS[0], expected_status=2).stderr
    nights.delete_output(f"{DAYS[0]}-late-2")
    for day in DAYS[:2]:
        nights.sort_day(day)
    nights.check_outputs()


def test_remaining_late_output_with_another_key_is_reported(cluster, nights):
    for name in ("b.dat", "c.dat"):
        nights.deliver_file(DAYS[0], name)
        nights.sort_day(DAYS[0])
    nights.delete_output(DAYS[0])
    result = run_nightly(cluster, nights.make_job(DAYS[0]).replace(key="0:8"), expected_status=4)
    assert "cannot be read together" in result.stderr


@pytest.mark.parametrize("is_archived", [False, True], ids=["present", "archived"])
def test_depot_number_is_not_taken_for_the_day(cluster, is_archived):
    cluster.start(1)
    nights = Nights(cluster)
    write_unexpected_file(nights, "2027/10/1/2027-10-01/other.dat")
    for day in ("2027-10-01", "2027-10-02"):
        nights.deliver_file(f"2027/10/2/{day}", "a.dat")
        job = nights.make_job(f"2027/10/2/{day}").replace(output=f"sorted/{day}")
        run_nightly(cluster, job)
        if is_archived:
            nights.storage.delete_directory(f"scans/2027/10/2/{day}")
    nights.check_outputs()


def test_fractional_timeout_applies_to_the_lock(cluster, nights):
    directory = cluster.directory / "bin"
    directory.mkdir()
    (directory / "flock").write_text(f'#!/bin/sh\necho "$@" >>{directory}/arguments\nexit 1\n')
    (directory / "flock").chmod(0o755)
    nights.sort_day(DAYS[0], "--timeout", "0.5h1.5m", expected_status=3,
                    PATH=f"{directory}:{SEARCH_PATH}", RANGESORT_NIGHTLY_ATTEMPTS="2")
    assert "--timeout 3780 " in (directory / "arguments").read_text()


def test_keep_for_tonight_sorts_no_grown_file_of_another_night(nights):
    nights.sort_day(DAYS[0])
    nights.storage.write_file(f"scans/{DAYS[0]}/a.dat", nights.deliveries[0].tobytes() + bytes(100))
    result = nights.sort_day(DAYS[1], "--duplicate-files", "keep", expected_status=4)
    assert f"{DAYS[0]}/a.dat" in result.stderr
    nights.check_outputs()


def test_keep_for_every_night_applies_to_late_files(nights):
    nights.options = ("--duplicate-files", "keep")
    nights.sort_day(DAYS[0])
    nights.deliver_file(DAYS[0], "b.dat")
    nights.copy_file(f"{DAYS[0]}/b.dat", f"{DAYS[0]}/c.dat")
    nights.sort_day(DAYS[1])
    assert read_manifest(nights.make_job(f"{DAYS[0]}-late-1"))["record_count"] == 2 * len(
        nights.deliveries[-1])


def test_late_output_has_the_key_and_header_of_its_night(cluster, nights):
    nights.sort_day(DAYS[0])
    nights.deliver_file(DAYS[0], "b.dat")
    run_nightly(cluster, nights.make_job(DAYS[1], "--header-bytes", 100).replace(key="0:10"))
    content = cluster.run_command("read", nights.storage.get_url(f"sorted/{DAYS[0]}*")).stdout
    assert len(content) == nights.deliveries[0].nbytes + nights.deliveries[2].nbytes


def test_new_key_is_accepted_with_a_duplicate_policy_on_the_command_line(cluster, nights):
    nights.options = ("--duplicate-files", "skip")
    nights.sort_day(DAYS[0])
    run_nightly(cluster, nights.make_job(DAYS[1]).replace(key="0:10"))
    assert nights.list_outputs() == DAYS[:2]


def test_refused_header_does_not_reach_the_late_files_of_another_night(nights):
    nights.sort_day(DAYS[0])
    nights.deliver_file(DAYS[0], "b.dat")
    nights.sort_day(DAYS[1], "--header-bytes", 100, "--expect-records", 2001, expected_status=2)
    nights.sort_day(DAYS[1])
    nights.check_outputs()


@pytest.mark.parametrize("line", ["expect_records = 2000", '\ufeff"expect-records" = 2_000'])
def test_count_in_the_config_applies_to_the_first_output_or_to_the_night(nights, line):
    write_config(nights, f"{line}\n")
    nights.sort_day(DAYS[0])
    nights.sort_day(DAYS[1], "--expect-records", 2001)
    nights.deliver_file(DAYS[0], "b.dat.gz")
    nights.sort_day(DAYS[0])
    nights.check_outputs()
    write_config(nights, line.replace("2", "4").replace("000", "002"))
    nights.sort_day(DAYS[0])
    assert "record_count=4002, not 4003" in nights.sort_day(
        DAYS[0], "--expect-records", 4003, expected_status=4).stderr


@pytest.mark.parametrize("key", ["\ufeffexclude_sorted", '"exclude-sorted"'])
def test_exclusions_in_the_config_are_found_as_editors_save_them(nights, key):
    nights.sort_day(DAYS[0])
    write_config(nights, f'{key} = ["other"]\r\n')
    assert "on the command line" in nights.sort_day(DAYS[1], expected_status=2).stderr


@pytest.mark.parametrize("suffix", ["//", "/./"])
def test_late_output_lies_beside_the_first_one(cluster, nights, suffix):
    arguments = get_nightly_arguments(cluster.coordinator_addresses[0], nights.make_job(DAYS[0]))
    arguments[2] += suffix
    for name in ("b.dat", "c.dat"):
        nights.deliver_file(DAYS[0], name)
        subprocess.run([SCRIPT, *arguments], env={**cluster.environment, "PATH": SEARCH_PATH},
                       check=True, timeout=TIMEOUT_SECONDS)
    assert nights.list_outputs() == [DAYS[0], f"{DAYS[0]}-late-1"]


def test_detached_late_job_is_not_complete(cluster, nights):
    nights.sort_day(DAYS[0])
    cluster.workers[0].kill()
    nights.deliver_file(DAYS[0], "b.dat")
    result = nights.sort_day(DAYS[0], "--detach", expected_status=2,
                             RANGESORT_NIGHTLY_VERIFY="none")
    assert "-late-1 is not published" in result.stderr


def truncate_metadata(nights, name):
    path = f"sorted/{DAYS[0]}/{name}"
    nights.storage.write_file(path, nights.storage.read_file(path)[:-5])


def test_damaged_checksum_file_does_not_prevent_the_next_night(nights):
    nights.sort_day(DAYS[0])
    truncate_metadata(nights, "_checksums-00000.bin")
    assert "_checksums-00000.bin" in nights.sort_day(DAYS[1], expected_status=1).stderr
    assert nights.list_outputs() == DAYS[:2]


@pytest.mark.parametrize("name", ["_inputs.json", "_manifest.json"])
def test_night_waits_until_an_output_with_unknown_sources_is_deleted(nights, name):
    nights.sort_day(DAYS[0])
    truncate_metadata(nights, name)
    nights.copy_file(f"{DAYS[0]}/a.dat", f"{DAYS[1]}/copy.dat")
    result = nights.sort_day(DAYS[1], expected_status=(1, 2))
    assert f"{DAYS[0]}/{name}" in result.stderr
    assert nights.list_outputs() == [DAYS[0]]
    nights.delete_output(DAYS[0])
    for day in DAYS[:2]:
        nights.sort_day(day)
    nights.check_outputs()


@pytest.mark.parametrize("hidden_path", ["sorted", f"sorted/{DAYS[0]}", "sorted/2027-02-26"],
                         ids=["all_outputs", "one_output", "output_before_the_window"])
def test_host_without_the_mount_of_the_outputs_starts_no_job(cluster, nights, hidden_path):
    expected_outputs = ["2027-02-26", "2027-02-28"] * (hidden_path != "sorted") + [DAYS[0]]
    for day in expected_outputs[:-1]:
        nights.deliver_file(day, "a.dat")
    for day in expected_outputs:
        nights.sort_day(day)
    nights.copy_file(f"{DAYS[0]}/a.dat", f"{DAYS[1]}/copy.dat")
    host = cluster.enter_context(Namespace("mount"))
    host.run_command("mount", "-t", "tmpfs", "none", nights.storage.get_url(hidden_path))
    result = subprocess.run(
        [*host.prefix, SCRIPT,
         *get_nightly_arguments(cluster.coordinator_addresses[0], nights.make_job(DAYS[1]))],
        env={**cluster.environment, "PATH": SEARCH_PATH}, capture_output=True, text=True,
        timeout=TIMEOUT_SECONDS)
    assert nights.list_outputs() == expected_outputs
    assert result.returncode == 2 and "not on this host" in result.stderr


def test_host_that_loses_the_outputs_after_the_job_reports_an_unknown_outcome(cluster, nights):
    directory, outputs = cluster.directory / "bin", nights.storage.root / "sorted"
    directory.mkdir()
    (directory / "rangesort").write_text(
        f'#!/bin/sh\n[ "$1" != verify ] || mv {outputs} {outputs}.absent\nexec {BINARY} "$@"\n')
    (directory / "rangesort").chmod(0o755)
    result = nights.sort_day(DAYS[0], expected_status=3, PATH=f"{directory}:{SEARCH_PATH}")
    assert "is no longer visible" in result.stderr
    outputs.with_suffix(".absent").rename(outputs)
    nights.sort_day(DAYS[0])
