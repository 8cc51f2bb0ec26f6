"""Which partitions a command owns, which of them lists a file, and the dates that they lack."""

import json
import shutil

import pytest

from support.datasets import Dataset
from support.nights import DAYS
from support.pending_files import list_pending_files, run_step
from support.records import KEY

FIRST, SECOND, THIRD, FOURTH = DAYS[:4]
OTHER_KEY = "40:10"
REPLACE = ("--changed-files", "replace")


@pytest.fixture
def dataset(cluster):
    cluster.start(1)
    return Dataset(cluster)


def run_templates(dataset, inputs, output, *options, key=KEY, **arguments):
    urls = [part for path in inputs for part in ("--input", dataset.get_file_url(path))]
    return dataset.cluster.run_command(
        "dataset", "sync", *dataset.get_cluster_options(), *urls, "--output",
        dataset.storage.get_url(output), "--key", key, "--stable", *options, **arguments)


def count_records(dataset):
    """Returns the number of records by the name of each partition."""
    report = json.loads(dataset.run_command("status", "--json", expected_status=None).stdout)
    return {partition["name"]: partition["record_count"] for partition in report["partitions"]}


@pytest.mark.parametrize(("output", "edited_output"), [
    ("sorted/{date}", "sorted/{year}/{date}"), ("sorted/night-{partition}", "sorted"),
    ("sorted/{year}/{month}/{day}", "sorted/{partition}")])
def test_edited_output_template_is_refused_and_names_the_former(dataset, output, edited_output):
    parts = [dataset.deliver_file(f"{FIRST}/a.dat")]
    run_templates(dataset, ["{partition}"], output)
    parts.append(dataset.deliver_file(f"{SECOND}/a.dat"))
    version = dataset.get_version()
    result = run_templates(dataset, ["{partition}"], edited_output, expected_status=2)
    assert dataset.storage.get_url(output) in result.stderr
    assert dataset.get_version() == version
    run_templates(dataset, ["{partition}"], output)
    dataset.check_records(parts)


def test_series_with_another_key_or_input_gets_all_its_records(dataset):
    expected_counts = {}
    for day in (FIRST, SECOND):
        records = dataset.deliver_file(f"own/{day}/a.dat")
        dataset.deliver_file(f"other/{day}/a.dat", records)
        run_templates(dataset, ["own/{partition}"], "sorted")
        run_templates(dataset, ["own/{partition}"], "sorted/audit-{partition}", key=OTHER_KEY)
        run_templates(dataset, ["other/{partition}"], "sorted/other-{partition}")
        expected_counts |= {prefix + day: len(records) for prefix in ("", "audit-", "other-")}
    assert count_records(dataset) == expected_counts


def test_new_partition_is_padded_as_its_series(dataset):
    days = ("2027-03-08", "2027-03-09")
    parts = []
    for day, output in zip(days, ("sorted/{year}/{-month}/{-day}", "sorted/{year}/{month}/{day}")):
        parts.append(dataset.deliver_file(f"{day}/a.dat"))
        run_templates(dataset, ["{date}"], output)
    assert dataset.list_outputs() == ["2027/3/8", "2027/3/9"]
    dataset.check_records(parts)


def test_name_without_the_year_belongs_to_one_date(dataset):
    parts = [dataset.deliver_file(f"{day}/a.dat") for day in ("2026-03-01", FIRST)]
    for _ in range(2):
        result = run_templates(dataset, ["{date}"], "sorted/{month}/{day}", expected_status=2)
        assert f"gives this name to {FIRST}" in result.stderr
    dataset.check_records(parts[:1])


def test_partitions_are_listed_by_the_value_of_their_keys(dataset):
    for name in ("depot-10", FIRST, "depot-9"):
        dataset.deliver_file(f"{name}/a.dat")
    dataset.run_sync()
    assert list(count_records(dataset)) == ["depot-9", "depot-10", FIRST]


def test_only_a_lower_number_than_an_adopted_one_waits_to_be_named(dataset):
    for name in ("north", "week-10"):
        records = dataset.deliver_file(f"{name}/a.dat")
        dataset.cluster.run_job(dataset.make_nightly_job(name).replace(records=records))
    dataset.run_command("init")
    for name in ("east", "week-9", "week-11"):
        dataset.deliver_file(f"{name}/a.dat")
    dataset.run_sync(expected_status=4)
    assert list_pending_files(dataset) == [("week-9", "missed")]
    assert set(dataset.list_outputs()) == {"east", "north", "week-10", "week-11"}


def test_file_that_is_a_partition_may_be_compressed_and_corrected(dataset):
    records = dataset.deliver_file(f"{FIRST}.dat")
    dataset.run_sync()
    dataset.delete_file(f"{FIRST}.dat")
    dataset.deliver_file(f"{FIRST}.dat.zst", records)
    dataset.run_sync()
    corrected = dataset.deliver_file(f"{FIRST}.dat.zst")
    dataset.run_sync(expected_status=4)
    dataset.run_sync(*REPLACE)
    assert list(count_records(dataset)) == [f"{FIRST}.dat"]
    dataset.check_records([corrected])


def test_name_without_its_year_is_refused_until_the_years_are_joined(dataset):
    parts = [dataset.deliver_file(f"{year}/north/a.dat") for year in (2027, 2028)]
    dated = dataset.deliver_file("2027/2026-12-31/a.dat")
    assert "write *" in run_templates(dataset, ["{year}/{partition}"], "sorted",
                                      expected_status=2).stderr
    dataset.check_records([dated])
    run_templates(dataset, ["*/{partition}"], "sorted")
    dataset.check_records([*parts, dated])


@pytest.mark.parametrize("name", ["latest", f"{SECOND}.old"])
def test_link_or_backup_waits_for_its_exclusion_and_holds_back_no_other_night(dataset, name):
    parts = [dataset.deliver_file(f"{day}/a.dat") for day in (FIRST, SECOND)]
    directory = dataset.storage.root / "scans"
    if name == "latest":
        (directory / name).symlink_to(SECOND)
    else:
        shutil.copytree(directory / SECOND, directory / name)
    assert "--exclude" in dataset.run_sync(expected_status=2).stderr
    dataset.check_records(parts[:1], "--partition", FIRST)
    dataset.run_sync("--exclude", name)
    assert list(count_records(dataset)) == [FIRST, SECOND]
    dataset.check_records(parts)


@pytest.mark.parametrize("keeps_first_link", [False, True])
def test_dated_links_to_one_directory_are_refused(dataset, keeps_first_link):
    directory = dataset.storage.root / "scans"
    records = dataset.deliver_file("incoming/a.dat")
    (directory / FIRST).symlink_to("incoming")
    run_templates(dataset, ["{date}"], "sorted")
    if not keeps_first_link:
        (directory / FIRST).unlink()
    (directory / SECOND).symlink_to("incoming")
    later = dataset.deliver_file("incoming/a.dat")
    run_templates(dataset, ["{date}"], "sorted", *REPLACE, expected_status=2)
    dataset.check_records([records])
    run_templates(dataset, ["incoming"], "sorted", "--partition", SECOND)
    dataset.check_records([records, later])


def test_broken_link_is_reported_unless_its_nights_are_sorted(dataset):
    def sync_months(*options, **arguments):
        return run_templates(dataset, ["{year}/{month}/{day}"], "sorted", *options, **arguments)

    directory = dataset.storage.root / "scans/2027"
    parts = [dataset.deliver_file(f"2027/{day}/a.dat") for day in ("02/28", "03/01")]
    sync_months()
    shutil.rmtree(directory / "02")
    (directory / "02").symlink_to("absent-02")
    sync_months()
    (directory / "04").symlink_to("absent-04")
    warnings = sync_months(expected_status=4).stderr
    assert "broken symbolic link" in warnings and f"--exclude {directory}/04" in warnings
    sync_months("--exclude", directory / "04")
    dataset.check_records(parts)


def test_recorded_glob_takes_no_file_of_a_later_partition(dataset):
    north = dataset.deliver_file("north-1.dat")
    run_templates(dataset, ["{partition}-*.dat"], "sorted")
    east = dataset.deliver_file("north-east-1.dat")
    run_templates(dataset, ["{partition}-*.dat"], "sorted", expected_status=2)
    run_templates(dataset, ["{partition}-[0-9].dat"], "sorted", "--forget-input",
                  dataset.get_file_url("{partition}-*.dat"))
    dataset.check_records([north], "--partition", "north")
    dataset.check_records([east], "--partition", "north-east")


@pytest.mark.parametrize("names", [(FIRST, SECOND), ("south", "north")])
def test_earlier_partition_takes_nothing_from_a_reused_input(dataset, names):
    parts = []
    for name in names:
        parts.append(dataset.deliver_file("inbox/a.dat"))
        run_templates(dataset, ["inbox"], "sorted", "--partition", name)
    result = run_templates(dataset, ["inbox"], "sorted", "--partition", names[0], *REPLACE)
    assert f"belongs to the later partition={names[1]}" in result.stderr
    for name, records in zip(names, parts):
        assert dataset.check_records([records], "--partition", name) == ""
    dataset.cluster.run_command("verify", dataset.url)


def test_change_in_an_undated_input_is_replaced_only_in_a_named_partition(dataset):
    inputs = ["{date}", "inbox"]
    parts = [dataset.deliver_file(path) for path in (f"{FIRST}/a.dat", "inbox/b.dat")]
    run_templates(dataset, inputs, "sorted", *REPLACE)
    corrected = dataset.deliver_file("inbox/b.dat")
    assert f"--partition {FIRST}" in run_templates(dataset, inputs, "sorted", *REPLACE,
                                                   expected_status=2).stderr
    dataset.check_records(parts)
    run_templates(dataset, inputs, "sorted", *REPLACE, "--partition", FIRST)
    dataset.check_records([parts[0], corrected])
    later = [dataset.deliver_file(path) for path in (f"{SECOND}/a.dat", "inbox/c.dat")]
    run_templates(dataset, inputs, "sorted", *REPLACE)
    dataset.check_records([parts[0], corrected, *later])


@pytest.mark.all_storages
@pytest.mark.parametrize("input_template", ["{date}", "inbox"])
def test_dates_without_a_delivery_are_missed_until_they_are_allowed_to_be_empty(dataset,
                                                                                input_template):
    def sort_day(day, *options, **arguments):
        run_templates(dataset, [input_template], "sorted", "--partition", day, *options,
                      **arguments)

    def deliver_day(day):
        return dataset.deliver_file(f"{input_template.format(date=day)}/{day}.dat")

    parts = []
    for day in (FIRST, FOURTH):
        parts.append(deliver_day(day))
        sort_day(day)
    run_templates(dataset, [input_template], "sorted", expected_status=4)
    assert [reason for _, reason in list_pending_files(dataset)] == ["missed"] * 2
    dataset.run_read("--strict", expected_status=1)
    parts.insert(1, deliver_day(SECOND))
    sort_day(SECOND)
    parts.append(dataset.deliver_file(f"{input_template.format(date=FOURTH)}/late.dat"))
    sort_day(THIRD, "--allow-empty")
    run_templates(dataset, [input_template], "sorted")
    assert dataset.check_records(parts, "--strict") == ""
    assert count_records(dataset)[THIRD] == 0


def test_one_command_closes_all_gaps_that_it_names(dataset):
    parts = [dataset.deliver_file(f"{day}/a.dat") for day in (FIRST, FOURTH)]
    dataset.run_sync(expected_status=4)
    dataset.run_sync("--partition", "2027-03-*", "--allow-empty")
    dataset.run_sync()
    dataset.check_records(parts, "--strict")


def test_weekly_feed_misses_only_its_own_dates(dataset):
    for day in (DAYS[0], DAYS[7], DAYS[21]):
        dataset.deliver_file(f"{day}/a.dat")
    dataset.run_sync("--expected-interval", "168h", expected_status=4)
    assert list_pending_files(dataset) == [(DAYS[14], "missed")]


def test_date_that_is_years_ahead_must_be_named(dataset):
    parts = [dataset.deliver_file(f"{FIRST}/a.dat")]
    dataset.run_sync()
    parts += [dataset.deliver_file(f"{day}/a.dat") for day in (SECOND, "2072-03-03")]
    assert "--partition 2072-03-03" in dataset.run_sync(expected_status=2).stderr
    dataset.check_records(parts[:2], "--strict")
    dataset.run_sync("--partition", "2072-03-03")
    dataset.run_sync()
    dataset.check_records(parts, "--strict")


def test_former_input_that_cannot_be_listed_makes_a_sync_incomplete(dataset):
    parts = [dataset.deliver_file(f"old/{FIRST}/a.dat")]
    run_templates(dataset, ["old/{date}"], "sorted")
    parts.append(dataset.deliver_file(f"new/{SECOND}/a.dat"))
    former_directory = dataset.storage.root / "scans/old"
    shutil.rmtree(former_directory)
    former_directory.symlink_to("old")
    result = run_templates(dataset, ["new/{date}"], "sorted", "--partition", SECOND,
                           expected_status=4)
    assert "--forget-input" in result.stderr
    former_directory.unlink()
    run_templates(dataset, ["new/{date}"], "sorted")
    dataset.check_records(parts)


def test_series_in_a_subdirectory_has_the_root_above_it(dataset):
    records = dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.run_nightly(FIRST)
    dataset.cluster.run_command(
        "dataset", "nightly", *dataset.get_cluster_options(), "--key", OTHER_KEY, "--input",
        dataset.get_file_url(FIRST), "--output", f"{dataset.url}/by-time/{FIRST}")
    late = dataset.deliver_file(f"{FIRST}/b.dat")
    run_templates(dataset, ["{date}"], "sorted/by-time", key=OTHER_KEY)
    dataset.run_sync()
    assert count_records(dataset) == dict.fromkeys((FIRST, f"by-time/{FIRST}"),
                                                   len(records) + len(late))


@pytest.mark.all_storages
@pytest.mark.parametrize("input_template", ["{date}", "{date}/*.dat", "inbox"])
def test_documented_command_closes_a_gap_without_an_input(dataset, input_template):
    parts = []
    for day in (FIRST, THIRD):
        directory = input_template.format(date=day).removesuffix("/*.dat")
        parts.append(dataset.deliver_file(f"{directory}/{day}.dat"))
        run_templates(dataset, [input_template], "sorted", "--partition", day)
    dataset.run_read("--strict", expected_status=1)
    dataset.cluster.run_command("dataset", "sync", *dataset.get_cluster_options(), "--output",
                                dataset.url, "--partition", SECOND, "--allow-empty")
    run_templates(dataset, [input_template], "sorted")
    dataset.check_records(parts, "--strict")


def continue_partitions(dataset, glob, *options, **arguments):
    return dataset.cluster.run_command("dataset", "sync", *dataset.get_cluster_options(),
                                       "--output", dataset.url, "--partition", glob, *options,
                                       **arguments)


@pytest.mark.all_storages
@pytest.mark.parametrize("is_short", [False, True])
def test_step_closes_a_night_whose_input_a_later_one_has_taken(dataset, is_short):
    def run_nightly(day, *options, **arguments):
        dataset.cluster.run_command(
            "dataset", "nightly", *dataset.get_cluster_options(), "--key", KEY, "--stable",
            "--input", dataset.get_file_url("inbox"), "--output", f"{dataset.url}/{day}", *options,
            **arguments)

    parts = [dataset.deliver_file("inbox/a.dat")]
    run_nightly(FIRST)
    dataset.delete_file("inbox/a.dat")
    if is_short:
        parts.append(dataset.deliver_file("inbox/b.dat"))
    run_nightly(SECOND, "--expect-records", 1000, expected_status=2)
    parts.append(dataset.deliver_file("inbox/c.dat"))
    run_templates(dataset, ["inbox"], "sorted", "--partition", THIRD)
    parts.append(dataset.deliver_file("inbox/late.dat"))
    run_step(dataset, "inbox", "add")
    run_nightly(THIRD)
    assert dataset.check_records(parts, "--strict") == ""
    assert count_records(dataset)[SECOND] == 0


def test_missed_date_follows_a_move_of_the_input(dataset):
    parts = [dataset.deliver_file(f"{day}/a.dat") for day in (FIRST, THIRD)]
    dataset.run_sync(expected_status=4)
    moved = Dataset(dataset.cluster, input_directory="moved")
    (dataset.storage.root / "scans").rename(dataset.storage.root / "moved")
    dataset.declare_move(moved)
    assert list_pending_files(moved) == [(SECOND, "missed")]
    parts.insert(1, moved.deliver_file(f"{SECOND}/a.dat"))
    continue_partitions(dataset, SECOND)
    moved.run_sync()
    assert dataset.check_records(parts, "--strict") == ""


@pytest.mark.parametrize("option", ["--exclude", "--end-exclusion"])
@pytest.mark.parametrize("is_gap", [False, True])
def test_missed_night_is_refused_for_a_doubtful_exclusion(dataset, is_gap, option):
    parts = []
    for day in (FIRST, THIRD) if is_gap else (THIRD,):
        parts.append(dataset.deliver_file(f"{day}/a.dat"))
        dataset.run_sync("--partition", day, "--exclude", "b.dat")
    if is_gap:
        dataset.run_sync(expected_status=4)
    files = [dataset.deliver_file(f"{SECOND}/{name}.dat") for name in "ab"]
    if not is_gap:
        dataset.run_sync(expected_status=4)
    for _ in range(2):
        assert f"{option} b.dat" in continue_partitions(dataset, SECOND, expected_status=2).stderr
    continue_partitions(dataset, SECOND, option, "b.dat")
    parts[-1:-1] = files[:1] if option == "--exclude" else files
    assert dataset.check_records(parts, "--strict") == ""


@pytest.mark.parametrize("has_input", [False, True])
@pytest.mark.parametrize("is_expired", [False, True])
def test_wildcard_that_closes_gaps_sorts_nothing_before_the_start(dataset, is_expired, has_input):
    deliveries = [dataset.deliver_file(f"{day}/a.dat") for day in (FIRST, SECOND, THIRD, DAYS[4])]
    dataset.run_sync("--partition", THIRD)
    dataset.run_sync(expected_status=4)
    if is_expired:
        dataset.run_command("expire", "--partition", SECOND)
    expected_status = 0 if is_expired else 4
    if has_input:
        dataset.run_sync("--partition", "2027-*", "--allow-empty", expected_status=expected_status)
    else:
        continue_partitions(dataset, "2027-*", "--allow-empty", expected_status=expected_status)
    dataset.run_sync(expected_status=expected_status)
    assert list_pending_files(dataset) == ([] if is_expired else [(SECOND, "missed")])
    dataset.check_records(deliveries[2:])


def test_missed_night_is_continued_with_exactly_the_current_templates(dataset):
    def deliver_files(day, *depots):
        return [dataset.deliver_file(f"{depot}/{day}/{depot}.dat") for depot in depots]

    parts = deliver_files(FIRST, "north", "west")
    run_templates(dataset, ["north/{date}", "west/{date}"], "sorted")
    last_parts = deliver_files(THIRD, "north", "west")
    run_templates(dataset, ["north/{date}", "west/{date}"], "sorted", expected_status=4)
    deliver_files(FIRST, "south")
    dataset.delete_file(f"south/{FIRST}/south.dat")
    run_templates(dataset, ["north/{date}", "south/{date}"], "sorted", expected_status=4)
    parts += deliver_files(SECOND, "north", "south", "west")[:2]
    continue_partitions(dataset, SECOND)
    dataset.check_records(parts + last_parts)
