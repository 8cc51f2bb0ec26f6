"""Each night keeps its own options, whichever command sorts its late files."""

import pytest

from support.nightly import run_nightly
from support.nights import DAYS, HEADER

DAY, NEXT_DAY = DAYS[:2]
REPLAY = f"{DAY}/replay.dat"


@pytest.fixture
def nights(nights, storage):
    nights.add_files(f"{DAY}/a.dat", f"{NEXT_DAY}/a.dat")
    return nights


def sort_next_night(nights, *options):
    nights.run_nightly(NEXT_DAY, *options)
    nights.check_complete()


@pytest.mark.all_storages
@pytest.mark.parametrize("case", ["first_command", "repeat", "before_the_file", "with_late_file",
                                  "config", "beside_a_bad_file", "refused_repeat", "rebuild"])
def test_file_that_a_night_excluded_stays_excluded(nights, case):
    options, expected_status = ("--exclude", "other.dat", "replay.dat"), 0
    nights.options = ("--max-bad-files", int(case == "beside_a_bad_file"))
    if case != "first_command":
        nights.run_nightly(DAY)
    if case != "before_the_file":
        nights.deliver_file(REPLAY)
    if case == "with_late_file":
        nights.add_files(f"{DAY}/late.dat")
    elif case == "config":
        nights.write_config('exclude = ["replay.dat"]\n')
        options = ()
    elif case in ("beside_a_bad_file", "refused_repeat"):
        uploaded = nights.deliver_file(f"{DAY}/b.dat.part")
        expected_status = 4
    elif case == "rebuild":
        nights.delete_output(DAY)
    for _ in range(2):
        nights.run_nightly(DAY, *options, expected_status=expected_status)
    assert len(nights.list_outputs()) == 1 + (case == "with_late_file")

    nights.options = ()
    nights.deliver_file(REPLAY)
    if expected_status:
        nights.delete_file(f"{DAY}/b.dat.part")
    for name in ("b.dat", "c.dat"):
        nights.expected_files[f"{DAY}/{name}"] = nights.deliver_file(
            f"{DAY}/{name}", uploaded if expected_status and name == "b.dat" else None)
        sort_next_night(nights)


@pytest.mark.parametrize("is_late", [False, True], ids=["first_command", "repeat"])
def test_plain_repeat_keeps_and_names_an_exclusion_until_it_is_ended(nights, is_late):
    if is_late:
        nights.run_nightly(DAY)
    nights.deliver_file(REPLAY, cut_bytes=7)
    nights.run_nightly(DAY, "--exclude", "replay*")
    records = nights.deliver_file(REPLAY)
    nights.add_files(f"{DAY}/b.dat")
    assert "--end-exclusion" in nights.run_nightly(DAY).stderr
    sort_next_night(nights)

    nights.expected_files[REPLAY] = records
    nights.run_nightly(DAY, "--end-exclusion", "replay*")
    nights.check_complete()
    nights.add_files(f"{DAY}/replay-2.dat")
    sort_next_night(nights)


def test_patterns_on_the_command_line_apply_to_their_night_alone(nights):
    nights.run_nightly(DAY)
    nights.add_files(f"{DAY}/b.dat")
    nights.deliver_file(f"{NEXT_DAY}/b.dat")
    sort_next_night(nights, "--exclude=b.dat")
    nights.deliver_file(f"{DAY}/c.dat.bak")
    nights.add_files(f"{DAYS[2]}/a.dat")
    result = nights.run_nightly(DAYS[2], "--include", "*.bak", expected_status=4)
    assert "c.dat.bak" in result.stderr
    nights.check_pending(f"{DAY}/c.dat.bak")


def test_pattern_on_the_command_line_hides_no_missed_night(nights):
    nights.sort_new_files("2027-02-28/a.dat")
    del nights.expected_files[f"{NEXT_DAY}/a.dat"]
    nights.add_files(f"{NEXT_DAY}/b.dat")
    sort_next_night(nights, "--exclude", "a.dat")


def test_new_patterns_and_header_prefix_of_the_config_apply_to_every_night(nights):
    nights.run_nightly(DAY)
    nights.add_files(f"{DAY}/b.dat", header=HEADER)
    nights.write_config('exclude = ["replay.dat"]\nheader_bytes = 64\nheader_prefix = "HDR"\n')
    sort_next_night(nights)
    nights.deliver_file(REPLAY)
    nights.add_files(f"{DAY}/c.dat")
    sort_next_night(nights)


def test_config_exclusion_of_a_sorted_and_of_a_malformed_file_blocks_no_late_file(nights):
    nights.sort_new_files(f"{DAY}/test-1.dat")
    nights.deliver_file(f"{DAY}/test-2.dat")
    nights.deliver_file(f"{DAY}/test-3.dat", cut_bytes=7)
    nights.add_files(f"{DAY}/b.dat")
    nights.write_config('exclude = ["test-*"]\nmax_bad_files = 1\n')
    sort_next_night(nights)
    assert not nights.check_output(f"{DAY}-late-1", f"{DAY}/b.dat").get("omitted_files")


def test_exclusion_in_the_config_of_one_night_does_not_persist_in_another(nights):
    nights.run_nightly(DAY)
    nights.add_files(f"{DAY}/north.dat")
    nights.write_config('exclude = ["south*"]\n')
    sort_next_night(nights)
    nights.write_config("")
    nights.add_files(f"{DAY}/south.dat")
    sort_next_night(nights)


def test_config_may_be_dated_or_in_the_home_directory(cluster, nights):
    (cluster.directory / f"{DAY}.toml").write_text('exclude = ["replay.dat"]\n')
    (cluster.directory / "job.toml").write_text('exclude = ["other.dat"]\n')
    nights.run_nightly(DAY, "--config", cluster.directory / f"{DAY}.toml")
    (cluster.directory / f"{DAY}.toml").unlink()
    for path in (REPLAY, f"{DAY}/other.dat"):
        nights.deliver_file(path)
    sort_next_night(nights, "--config=~/job.toml")


def test_repeat_that_adds_a_header_prefix_sorts_the_file_without_a_header(nights):
    nights.add_files(f"{DAY}/b.dat", header=HEADER)
    nights.options = ("--max-bad-files", 1, "--header-bytes", len(HEADER))
    nights.run_nightly(DAY, expected_status=4)
    nights.options += ("--header-prefix", "HDR")
    nights.run_nightly(DAY)
    sort_next_night(nights)


def test_next_night_applies_an_added_header_prefix(nights):
    nights.add_files(f"{DAY}/a.dat", header=b"HDR".ljust(100))
    nights.run_nightly(DAY, "--header-bytes", 100)
    nights.add_files(f"{DAY}/b.dat")
    nights.options = ("--header-bytes", 100, "--header-prefix", "HDR")
    sort_next_night(nights)
    nights.run_nightly(DAY)


@pytest.mark.parametrize("first_options, options", [
    ((), ("--header-bytes", 100, "--header-prefix", "HDR")),
    (("--header-bytes", 100), ("--header-bytes", 100, "--header-prefix", "HDR")),
    ((), ("--header-bytes", 100))], ids=["added_header", "added_prefix", "header_of_every_file"])
def test_repeat_whose_header_options_read_a_sorted_file_differently_is_refused(
        nights, first_options, options):
    nights.deliver_file(f"{DAY}/b.dat.gz", header=b"HDR".ljust(100))
    nights.run_nightly(DAY, *first_options)
    content = nights.run_read().stdout
    nights.deliver_file(f"{DAY}/c.dat")
    assert "header_bytes=" in nights.run_nightly(DAY, *options, expected_status=2).stderr
    assert nights.run_read().stdout == content


@pytest.mark.parametrize("options, key, expected_status", [
    (("--header-bytes", 100), None, 0), (("--duplicate-files", "skip"), "0:10", 2),
    (("--header-bytes", 100, "--expect-records", 500), None, 2)],
    ids=["header", "refused_key", "refused_header"])
def test_late_output_has_the_key_and_header_of_its_night(nights, options, key, expected_status):
    nights.run_nightly(DAY)
    nights.add_files(f"{DAY}/b.dat")
    job = nights.make_nightly_job(NEXT_DAY, *options)
    run_nightly(nights.cluster, job.replace(key=key or job.key), expected_status)
    nights.check_output(f"{DAY}-late-1", f"{DAY}/b.dat")
    assert (NEXT_DAY in nights.list_outputs()) == (expected_status == 0)
    del nights.expected_files[f"{NEXT_DAY}/a.dat"]
    nights.check_expected_files("--partition", DAY)


def test_night_is_not_sorted_again_with_another_key_than_its_late_output(nights):
    nights.sort_new_files(f"{DAY}/b.dat", f"{DAY}/c.dat")
    nights.delete_output(DAY)
    result = run_nightly(nights.cluster, nights.make_nightly_job(DAY).replace(key="0:8"), 2)
    assert "key=0:8" in result.stderr
    nights.run_nightly(DAY)
    sort_next_night(nights)


@pytest.mark.parametrize("line", ["expect_records = 500", '\ufeff"expect-records" = 5_00'])
def test_options_for_the_whole_input_do_not_apply_to_late_files(nights, line):
    nights.write_config(f"{line}\nallow_empty = true\n")
    for _ in range(2):
        nights.run_nightly(DAY)
    assert nights.list_outputs() == [DAY]
    nights.add_files(f"{DAY}/b.dat.gz", f"{DAY}/c.dat")
    nights.run_nightly(DAY)
    nights.add_files(f"{NEXT_DAY}/b.dat")
    assert "record_count=1000" in nights.run_nightly(NEXT_DAY, expected_status=1).stderr
    assert NEXT_DAY not in nights.list_outputs()
    sort_next_night(nights, "--expect-records", 1000)


@pytest.mark.parametrize("options", [(), ("--compression", "zstd")], ids=["same", "compression"])
def test_repeat_checks_the_record_count_of_all_outputs_of_its_night(nights, options):
    nights.sort_new_files(f"{DAY}/b.dat", f"{DAY}/c.dat")
    nights.run_nightly(DAY, *options, "--expect-records", 1500)
    assert "record_count=1500" in nights.run_nightly(DAY, *options, "--expect-records", 1501,
                                                     expected_status=4).stderr


@pytest.mark.parametrize("key", [None, "\ufeffexclude_sorted", '"exclude-sorted"'])
def test_exclusion_of_outputs_is_refused_with_its_upgrade_step(nights, key):
    nights.write_config(f'{key} = ["other"]\r\n' if key else "")
    options = () if key else ("--exclude-sorted", "other")
    assert "dataset sync" in nights.run_nightly(DAY, *options, expected_status=2).stderr
    assert nights.list_jobs() == []
