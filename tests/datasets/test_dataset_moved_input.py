"""Files with a recorded name under another URL: a moved input, a second depot, or a compression."""

import re
import shlex

import pytest

from support.datasets import Dataset
from support.nights import DAYS
from support.pending_files import run_step

FIRST, SECOND = DAYS[:2]
REPLACE = ("--changed-files", "replace")


@pytest.fixture
def former(cluster):
    cluster.start(1)
    return Dataset(cluster, *REPLACE)


@pytest.fixture
def migrated(cluster, former):
    """The dataset of `former`, with another input directory."""
    return Dataset(cluster, *REPLACE, input_directory="it's migrated")


def sort_files(dataset, *paths):
    parts = [dataset.deliver_file(path) for path in paths]
    dataset.run_sync()
    return parts


def get_input_option(dataset):
    return "--input", dataset.get_file_url("{partition}")


def run_printed_command(dataset, result, subcommand):
    """Runs the `dataset SUBCOMMAND` that `result` has printed, and returns its arguments."""
    command = re.search(rf"`rangesort (dataset {subcommand} [^`]*)`", result.stderr)[1]
    dataset.cluster.run_command(*shlex.split(command))
    return shlex.split(command)


@pytest.mark.all_storages
@pytest.mark.parametrize("subcommand", ["move-input", "separate-inputs"])
@pytest.mark.parametrize("names_both_inputs", [False, True])
@pytest.mark.parametrize("is_archived", [False, True])
def test_other_content_in_a_new_directory_is_pending_until_the_printed_declaration(
        former, migrated, subcommand, names_both_inputs, is_archived):
    shared, first, second = sort_files(former, f"{FIRST}/shared.dat", f"{FIRST}/z.dat",
                                       f"{SECOND}/z.dat")
    if is_archived:
        former.archive_input(FIRST)
    migrated.deliver_file(f"{FIRST}/shared.dat", shared)
    new_paths = [f"{FIRST}/z.dat", f"{SECOND}/z.dat.gz"]
    new_first, new_second = map(migrated.deliver_file, new_paths)
    options = get_input_option(former) if names_both_inputs else ()
    result = migrated.run_sync(*options, expected_status=4)
    assert "ambiguous" in former.check_records([shared, first, second])
    assert former.list_pending_urls() == [migrated.get_file_url(path) for path in new_paths]
    arguments = run_printed_command(former, result, subcommand)
    version = former.get_version()
    former.cluster.run_command(*arguments)
    assert former.get_version() == version
    migrated.run_sync(*options)
    former.run_sync()
    assert former.check_records([shared, new_first, new_second] if subcommand == "move-input" else
                                [shared, first, new_first, second, new_second]) == ""
    former.cluster.run_command("verify", former.url)


@pytest.mark.all_storages
def test_declared_move_covers_many_files_and_those_that_arrive_later(former, migrated):
    paths = [f"{FIRST}/{index:02}.dat" for index in range(40)]
    sort_files(former, *paths)
    former.declare_move(migrated)
    parts = [migrated.deliver_file(path) for path in paths[:-1]]
    migrated.run_sync()
    parts.append(migrated.deliver_file(paths[-1]))
    migrated.run_sync()
    assert migrated.check_records(parts) == ""


def test_job_holds_back_the_ambiguous_file_that_the_command_has_not_read(former, migrated):
    parts = sort_files(former, f"{FIRST}/z.dat")
    parts += [migrated.deliver_file(f"{FIRST}/{index:02}.dat") for index in range(40)]
    migrated.deliver_file(f"{FIRST}/z.dat")
    migrated.run_sync(expected_status=4)
    assert migrated.get_file_url(f"{FIRST}/z.dat") in migrated.check_records(parts)


@pytest.mark.parametrize("is_first_output", [False, True])
def test_new_file_with_other_content_in_both_directories_is_sorted_once(former, migrated,
                                                                        is_first_output):
    parts = [former.deliver_file(f"{FIRST}/a.dat")]
    if is_first_output:
        former.deliver_file(f"{FIRST}/bad.dat", cut_bytes=1)
        former.run_sync(expected_status=2)
        former.delete_file(f"{FIRST}/bad.dat")
    else:
        former.run_sync()
    migrated.deliver_file(f"{FIRST}/a.dat", parts[0])
    stale, corrected = (dataset.deliver_file(f"{FIRST}/b.dat") for dataset in (former, migrated))
    result = migrated.run_sync("--duplicate-files", "skip",
                               expected_status=2 if is_first_output else 4)
    if is_first_output:
        assert f"add --partition {FIRST}" in result.stderr and former.list_outputs() == []
        migrated.run_sync("--partition", FIRST,
                          "--forget-input", former.get_file_url("{partition}"))
    else:
        former.check_records([*parts, stale])
        run_printed_command(former, result, "move-input")
    migrated.run_sync()
    former.check_records([*parts, corrected])


@pytest.mark.all_storages
@pytest.mark.parametrize("is_renamed", [True, False], ids=["renamed", "both_copies_corrected"])
def test_stale_file_of_another_name_keeps_no_corrected_content(former, migrated, is_renamed):
    [records] = sort_files(former, f"{FIRST}/a.dat")
    for name in "ab":
        migrated.deliver_file(f"{FIRST}/{name}.dat", records)
    migrated.run_sync()
    if is_renamed:
        migrated.delete_file(f"{FIRST}/a.dat")
    parts = [] if is_renamed else [migrated.deliver_file(f"{FIRST}/a.dat")]
    parts.append(migrated.deliver_file(f"{FIRST}/b.dat"))
    result = migrated.run_sync(expected_status=4)
    migrated.check_records([records])
    run_printed_command(former, result, "move-input")
    migrated.run_sync(expected_status=4)
    if not is_renamed:
        run_step(migrated, f"{FIRST}/a.dat", "replace")
    run_step(migrated, f"{FIRST}/b.dat", "replace" if is_renamed else "add")
    assert migrated.check_records(parts) == ""


@pytest.mark.parametrize("change", ["move", "compression"])
def test_former_urls_in_two_partitions_keep_no_corrected_content(former, migrated, change):
    paths = [f"{FIRST}/a.dat", f"{SECOND}/copy.dat"]
    records = former.deliver_file(paths[1], former.deliver_file(paths[0]))
    former.run_sync()
    dataset, extension = (migrated, "") if change == "move" else (former, ".gz")
    for path in paths:
        former.delete_file(path)
        dataset.deliver_file(path + extension, records)
    dataset.run_sync()
    parts = [dataset.deliver_file(path + extension) for path in paths]
    if change == "move":
        run_printed_command(former, dataset.run_sync(expected_status=4), "move-input")
    dataset.run_sync(expected_status=4)
    run_step(dataset, paths[0] + extension, "replace")
    run_step(dataset, paths[1] + extension, "add")
    assert dataset.check_records(parts) == ""


def test_former_directory_takes_late_files_but_no_correction(former, migrated):
    [old] = sort_files(former, f"{FIRST}/a.dat")
    former.declare_move(migrated)
    parts = sort_files(migrated, f"{FIRST}/a.dat")
    former.deliver_file(f"{FIRST}/a.dat", old)  # It gets another version.
    parts += sort_files(former, f"{FIRST}/late.dat")
    assert former.check_records(parts) == ""
    corrected = former.deliver_file(f"{FIRST}/a.dat")
    assert "move the file too" in migrated.run_sync(expected_status=4).stderr
    migrated.deliver_file(f"{FIRST}/a.dat", corrected)
    migrated.run_sync()
    assert former.check_records([parts[1], corrected]) == ""


@pytest.mark.parametrize("is_declared_first", [False, True])
def test_move_may_leave_a_symbolic_link(former, migrated, is_declared_first):
    kept, _ = sort_files(former, f"{FIRST}/a.dat", f"{FIRST}/b.dat")
    path = former.storage.root / former.input_directory
    path.symlink_to(path.rename(former.storage.root / migrated.input_directory))
    if is_declared_first:
        former.declare_move(migrated)
    parts = [former.deliver_file(f"{FIRST}/{name}.dat") for name in "bc"]
    if not is_declared_first:
        run_printed_command(former, former.run_sync(expected_status=4), "move-input")
        parts.reverse()
    former.run_sync()
    assert former.check_records([kept, *parts]) == ""
    migrated.withdraw_file(f"{FIRST}/a.dat")
    former.check_records(parts)


def test_partition_that_starts_with_both_directories_of_a_declared_move_has_no_two_depots(
        former, migrated):
    parts = sort_files(former, f"{FIRST}/a.dat")
    former.declare_move(migrated)
    former.deliver_file(f"{SECOND}/a.dat")
    parts.append(migrated.deliver_file(f"{SECOND}/a.dat"))
    result = migrated.run_sync(*get_input_option(former), expected_status=4)
    run_printed_command(former, result, "move-input")
    migrated.run_sync(*get_input_option(former))
    assert former.check_records(parts) == ""


@pytest.mark.parametrize("remedy", ["remove", "correct"])
def test_stale_copy_with_another_compression_keeps_no_corrected_content(former, remedy):
    [original] = sort_files(former, f"{FIRST}/a.dat")
    former.deliver_file(f"{FIRST}/a.dat.gz", original)
    former.run_sync()
    corrected = former.deliver_file(f"{FIRST}/a.dat.gz")
    former.run_sync(expected_status=4)
    former.check_records([original])
    if remedy == "remove":
        former.delete_file(f"{FIRST}/a.dat")
    else:
        former.deliver_file(f"{FIRST}/a.dat", corrected)
        former.run_sync(expected_status=4)
        run_step(former, f"{FIRST}/a.dat", "replace")
    former.run_sync()
    assert former.check_records([corrected]) == ""


def test_bad_file_is_repaired_under_its_new_url(former, migrated):
    parts = sort_files(former, f"{FIRST}/a.dat")
    parts.append(former.deliver_file(f"{FIRST}/b.dat", cut_bytes=1))
    former.run_sync(expected_status=4)
    former.archive_input(FIRST)
    former.declare_move(migrated)
    migrated.deliver_file(f"{FIRST}/b.dat", parts[1])
    migrated.run_sync()
    assert former.check_records(parts) == ""


def test_nightly_command_reports_a_night_whose_moved_files_are_all_corrected(former, migrated):
    former.deliver_file(f"{FIRST}/a.dat")
    former.run_nightly(FIRST)
    parts = [migrated.deliver_file(f"{day}/a.dat") for day in (FIRST, SECOND)]
    assert "move-input" in migrated.run_nightly(FIRST, expected_status=2).stderr
    run_printed_command(former, migrated.run_nightly(SECOND, expected_status=4), "move-input")
    migrated.run_nightly(SECOND)
    assert former.check_records(parts) == ""


@pytest.mark.all_storages
@pytest.mark.parametrize("is_declared", [False, True])
def test_withdrawal_of_a_former_url_keeps_the_correction(former, migrated, is_declared):
    kept, records = sort_files(former, f"{FIRST}/a.dat", f"{FIRST}/b.dat")
    dataset, path = (migrated, f"{FIRST}/b.dat") if is_declared else (former, f"{FIRST}/c.dat")
    if is_declared:
        former.declare_move(migrated)
    former.delete_file(f"{FIRST}/b.dat")
    dataset.deliver_file(path, records)
    dataset.run_sync()
    corrected = dataset.deliver_file(path)
    dataset.run_sync(expected_status=0 if is_declared else 4)
    if not is_declared:
        run_step(dataset, path, "replace")
    # The step has withdrawn that URL itself, and a repeated withdrawal succeeds.
    result = former.withdraw_file(f"{FIRST}/b.dat", expected_status=2 if is_declared else 0)
    assert not is_declared or dataset.get_file_url(path) in result.stderr
    former.check_records([kept, corrected])
    dataset.withdraw_file(path, *(() if is_declared else ("--as-of", dataset.get_version())))
    former.check_records([kept])


@pytest.mark.all_storages
def test_depots_that_are_named_from_the_start_need_no_declaration(former, migrated):
    """The second depot is late for the first night, and is not named when the second starts."""
    parts = [former.deliver_file(f"{FIRST}/scans.dat")]
    if former.storage.get_url("").startswith("/"):
        (former.storage.root / migrated.input_directory).mkdir()
    former.run_sync(*get_input_option(migrated))
    later_parts = sort_files(former, f"{SECOND}/scans.dat")
    parts.append(migrated.deliver_file(f"{FIRST}/scans.dat"))
    later_parts.append(migrated.deliver_file(f"{SECOND}/scans.dat"))
    former.run_sync(*get_input_option(migrated))
    assert former.check_records(parts + later_parts) == ""


@pytest.mark.all_storages
@pytest.mark.parametrize("subcommand", ["move-input", "separate-inputs"])
def test_directory_that_is_added_later_is_no_depot_without_a_declaration(former, migrated,
                                                                         subcommand):
    """The second night starts with both directories, and its file then moves and is corrected."""
    [first] = sort_files(former, f"{FIRST}/a.dat")
    old = former.deliver_file(f"{SECOND}/a.dat")
    other = migrated.deliver_file(f"{SECOND}/b.dat")
    former.run_sync(*get_input_option(migrated))
    former.delete_file(f"{SECOND}/a.dat")
    new = migrated.deliver_file(f"{SECOND}/a.dat")
    result = former.run_sync(*get_input_option(migrated), expected_status=4)
    assert "ambiguous" in former.check_records([first, old, other])
    run_printed_command(former, result, subcommand)
    former.run_sync(*get_input_option(migrated))
    assert former.check_records([first, other, new] if subcommand == "move-input" else
                                [first, old, other, new]) == ""


@pytest.mark.all_storages
@pytest.mark.parametrize("is_declared", [False, True])
@pytest.mark.parametrize("has_other_file", [False, True])
def test_night_in_a_directory_that_is_no_longer_named_is_pending_until_it_is_named(
        former, migrated, is_declared, has_other_file):
    parts = sort_files(former, f"{FIRST}/a.dat")
    migrated.deliver_file(f"{FIRST}/a.dat", parts[0])
    if is_declared:
        former.declare_move(migrated)
    migrated.run_sync()
    lagging = former.deliver_file(f"{SECOND}/a.dat")
    if has_other_file:
        parts.append(migrated.deliver_file(f"{SECOND}/b.dat"))
    for _ in range(2):
        assert "--forget-input" in migrated.run_sync(expected_status=4).stderr
        assert former.list_pending_urls() == [former.get_file_url(SECOND)]
        assert "unlisted" in former.check_records(parts)
    migrated.run_sync(*get_input_option(former))
    migrated.run_sync()
    assert former.check_records([*parts, lagging]) == ""


@pytest.mark.parametrize("remedy", ["move", "forget", "acknowledge"])
def test_entry_of_a_former_directory_ends(former, migrated, remedy):
    parts = sort_files(former, f"{FIRST}/a.dat")
    lagging = former.deliver_file(f"{SECOND}/a.dat")
    parts.append(migrated.deliver_file(f"{SECOND}/b.dat"))
    migrated.run_sync(expected_status=4)
    if remedy == "move":
        former.delete_file(f"{SECOND}/a.dat")
        parts.append(migrated.deliver_file(f"{SECOND}/a.dat", lagging))
        assert "vanished" in migrated.run_sync(expected_status=4).stderr
        run_step(former, SECOND, "keep")
    elif remedy == "forget":
        migrated.run_sync("--forget-input", former.get_file_url("{partition}"))
    else:
        former.run_command("acknowledge", "--file", former.get_file_url(SECOND))
    migrated.run_sync()
    assert former.check_records(parts) == ""


def test_nightly_command_reports_its_former_directory(former, migrated):
    parts = [former.deliver_file(f"{FIRST}/a.dat")]
    former.run_nightly(FIRST)
    former.deliver_file(f"{SECOND}/a.dat")
    parts.append(migrated.deliver_file(f"{DAYS[2]}/a.dat"))
    migrated.run_nightly(DAYS[2], expected_status=4)
    assert former.list_pending_urls() == [former.get_file_url(SECOND)]
    former.run_command("expire", "--partition", SECOND)
    migrated.run_nightly(DAYS[2])
    assert former.check_records(parts) == ""


def test_former_glob_whose_files_the_command_lists_is_not_reported(former):
    parts = [former.deliver_file(f"{FIRST}/a.dat")]
    former.cluster.run_command(*(argument + "/*.dat" if str(argument).endswith("{partition}")
                                 else argument for argument in former.get_sync_arguments()))
    parts += sort_files(former, f"{SECOND}/a.dat")
    assert former.check_records(parts) == ""


@pytest.mark.parametrize("is_corrected", [False, True])
def test_two_depots_with_equal_names_move_together(cluster, former, is_corrected):
    def sync_depots(parent, contents, expected_status=0):
        north, south = (Dataset(cluster, *REPLACE, input_directory=f"{parent}/{name}")
                        for name in ("north", "south"))
        parts = [dataset.deliver_file(f"{FIRST}/scans.dat", records)
                 for dataset, records in zip((north, south), contents)]
        return parts, north.run_sync(*get_input_option(south), expected_status=expected_status)

    parts, _ = sync_depots("old", [None, None])
    if is_corrected:
        parts = parts[1:]  # The first depot's file becomes a copy of the second's.
        sync_depots("new", parts * 2, expected_status=4)
        former.run_command("move-input", "--from", former.storage.get_url("old"),
                           "--to", former.storage.get_url("new"))
    sync_depots("new", parts * 2)
    assert former.check_records(parts) == ""


def test_correction_in_a_list_of_files_from_another_directory_is_pending(cluster, former, migrated):
    def sync_file(dataset, **arguments):
        records = dataset.deliver_file(f"{FIRST}/a.dat")
        return records, cluster.run_command(*(
            dataset.get_file_url(f"{FIRST}/a.dat") if "{partition}" in str(argument) else argument
            for argument in dataset.get_sync_arguments("--partition", FIRST)), **arguments)

    sync_file(former)
    corrected, result = sync_file(migrated, expected_status=4)
    run_printed_command(former, result, "move-input")
    former.run_sync()
    assert former.check_records([corrected]) == ""


def test_move_is_refused_for_an_unknown_input_and_onto_other_records(former, migrated):
    parts = [dataset.deliver_file(f"{FIRST}/scans.dat") for dataset in (former, migrated)]
    former.run_sync(*get_input_option(migrated))
    version = former.get_version()
    unknown = Dataset(former.cluster, input_directory="scan")
    assert "has no input there" in unknown.declare_move(migrated, expected_status=2).stderr
    assert "different records" in former.declare_move(migrated, expected_status=2).stderr
    former.declare_move(former, expected_status=2)
    assert former.get_version() == version
    former.check_records(parts)


@pytest.mark.all_storages
def test_correction_may_change_the_compression_and_be_reverted(former):
    [original] = sort_files(former, f"{FIRST}/a.dat")
    corrected = former.deliver_file(f"{FIRST}/a.dat.gz")
    assert "remove that file" in former.run_sync(expected_status=4).stderr
    former.check_records([original])
    former.delete_file(f"{FIRST}/a.dat")
    assert "changed" in Dataset(former.cluster).run_sync(expected_status=4).stderr
    former.run_sync()
    assert former.check_records([corrected]) == ""
    former.delete_file(f"{FIRST}/a.dat.gz")
    former.deliver_file(f"{FIRST}/a.dat", original)
    former.run_sync()
    assert former.check_records([original]) == ""
