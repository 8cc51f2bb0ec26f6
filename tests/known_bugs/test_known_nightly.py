"""Open bugs of the nightly script."""

from support.cluster import BINARY
from support.gated_job import RANGE_COUNT, run_to_full_output
from support.http_api import HttpApi
from support.known_bug import expect_bug, mark_known_bug
from support.nightly import SEARCH_PATH, Nights, convert_input_list_to_release_1_2, relocate_outputs
from support.process import wait_until

DAY, NEXT_DAY = "2027-03-01", "2027-03-02"


@mark_known_bug(129)
def test_damaged_input_list_does_not_prevent_the_next_night(cluster, storage):
    cluster.start(1)
    nights = Nights(cluster)
    for day in ("2027-03-01", "2027-03-02"):
        nights.deliver_file(day, "a.dat")
    nights.sort_day("2027-03-01")
    path = "sorted/2027-03-01/_inputs.json"
    storage.write_file(path, storage.read_file(path)[:-5])
    assert path in nights.sort_day("2027-03-02", expected_status=(1, 2)).stderr
    with expect_bug():
        assert "2027-03-02" in nights.list_outputs()


@mark_known_bug(87)
def test_command_that_the_client_refuses_raises_an_alert(cluster):
    api = HttpApi(cluster)
    cluster.start(1)
    nights = Nights(cluster)
    nights.deliver_file("2027-03-01", "a.dat")
    assert "--stabel" in nights.sort_day("2027-03-01", "--stabel", expected_status=2).stderr
    with expect_bug():
        assert api.get_metrics()["rangesort_refused_outputs"] == 1


@mark_known_bug(168)
def test_failed_night_keeps_its_ranges_after_the_next_night_is_published(cluster):
    nights = Nights(cluster)
    records = nights.deliver_file(DAY, "a.dat")
    job = nights.make_job(DAY, "--ranges", RANGE_COUNT).replace(records=records)
    gated = run_to_full_output(cluster, job)
    cluster.workers[0].restart()
    cluster.wait_for_workers()
    nights.deliver_file(DAY, "late.dat")
    nights.deliver_file(NEXT_DAY, "a.dat")
    nights.sort_day(NEXT_DAY, expected_status=4)
    assert nights.list_outputs() == [NEXT_DAY]
    attempt_count = cluster.get_status(gated.job_id)["reduces"]["attempts"]
    nights.sort_day(DAY, "--ranges", RANGE_COUNT)
    nights.check_outputs()
    status = cluster.get_status(gated.job_id)
    assert status["state"] == "succeeded"
    with expect_bug():
        assert status["reduces"]["attempts"] - attempt_count < RANGE_COUNT


@mark_known_bug(122)
def test_day_with_only_a_file_that_every_command_excludes_is_not_missed(cluster, storage):
    cluster.start(1)
    nights = Nights(cluster, "--exclude", "*.md5")
    storage.write_file(f"scans/{DAY}/list.md5", b"text\n")
    nights.deliver_file(NEXT_DAY, "a.dat")
    nights.sort_day(DAY, expected_status=2)
    result = nights.sort_day(NEXT_DAY, expected_status=(0, 4))
    nights.sort_day(DAY, "--allow-empty")
    nights.sort_day(NEXT_DAY)
    with expect_bug():
        assert result.returncode == 0


@mark_known_bug(184)
def test_distant_nights_that_start_together_on_two_hosts_share_no_file(cluster, storage):
    cluster.start_coordinator()
    nights = Nights(cluster, "--input", storage.get_url("scans/shared"))
    for directory in (DAY, "2027-03-20", "shared"):
        nights.deliver_file(directory, "a.dat")
    # This host's command finds no unfinished job, and submits after the other one.
    host = cluster.directory / "host"
    host.mkdir()
    (host / "rangesort").write_text(f"""#!/bin/sh
if [ "$1" = submit ]; then touch ~/submitting; until [ -e ~/gate ]; do sleep 0.05; done; fi
exec {BINARY} "$@"
""")
    (host / "rangesort").chmod(0o755)
    commands = [nights.start_day(DAY, HOME=str(host), PATH=f"{host}:{SEARCH_PATH}")]
    wait_until((host / "submitting").exists, "the first command submits")
    commands.append(nights.start_day("2027-03-20"))
    wait_until(lambda: cluster.run_client("status")["jobs"], "the second command's job")
    (host / "gate").touch()
    wait_until(lambda: len(cluster.run_client("status")["jobs"]) == 2, "both jobs")
    cluster.start(1)
    assert [command.wait_for_exit() for command in commands] == [0, 0]
    with expect_bug():
        nights.check_outputs()


@mark_known_bug(122)
def test_original_neighbour_hides_no_file_from_a_copied_night_of_release_1_2(cluster, storage):
    cluster.start(1)
    nights = Nights(cluster)
    for day, name in ((DAY, "a.dat"), (DAY, "b.dat"), (NEXT_DAY, "a.dat")):
        nights.deliver_file(day, name)
    for day in (DAY, NEXT_DAY):
        nights.sort_day(day)
    convert_input_list_to_release_1_2(nights, NEXT_DAY)
    relocate_outputs(nights)
    nights.copy_file(f"{DAY}/b.dat", f"{NEXT_DAY}/b.dat")
    storage.delete_file(f"scans/{DAY}/b.dat")
    nights.delete_output(DAY)
    nights.sort_day(DAY)
    with expect_bug():
        nights.check_outputs()


@mark_known_bug(184)
def test_output_in_an_undated_input_is_sorted_once(cluster, storage):
    cluster.start(1)
    nights = Nights(cluster)
    cluster.run_job(nights.make_job("claims").replace(
        output="scans/shared/claims", records=nights.deliver_file("claims", "a.dat")))
    for day in (DAY, "2027-03-20"):
        nights.deliver_file(day, "a.dat")
        nights.sort_day(day, "--input", storage.get_url("scans/shared"))
    with expect_bug():
        nights.check_outputs()


@mark_known_bug(184)
def test_distant_night_skips_an_undated_duplicate_of_a_dated_file(cluster, storage):
    cluster.start(1)
    nights = Nights(cluster, "--input", storage.get_url("scans/shared"))
    for day in (DAY, "2027-03-20"):
        nights.deliver_file(day, "a.dat")
    nights.copy_file(f"{DAY}/a.dat", "shared/copy.dat")
    for day in (DAY, "2027-03-20"):
        nights.sort_day(day, "--duplicate-files", "skip")
    with expect_bug():
        nights.check_outputs()


@mark_known_bug(195)
def test_next_night_reports_a_prepared_file_removed_from_an_undated_input(cluster, storage):
    cluster.start(1)
    nights = Nights(cluster, "--input", storage.get_url("scans/shared"))
    for directory, name in ((DAY, "a.dat"), (NEXT_DAY, "a.dat"), ("shared", "a.dat"),
                            ("shared", "b.dat")):
        nights.deliver_file(directory, name)
    nights.sort_day(DAY, "--prepare")
    storage.delete_file("scans/shared/b.dat")
    nights.sort_day(DAY, expected_status=4)
    result = nights.sort_day(NEXT_DAY, expected_status=(0, 4))
    with expect_bug():
        assert result.returncode == 4


@mark_known_bug(122)
def test_late_job_of_a_script_of_release_1_2_passes_on_no_pattern(cluster, storage):
    cluster.start(1)
    nights = Nights(cluster)
    nights.deliver_file(DAY, "a.dat")
    nights.sort_day(DAY)
    # The script of release 1.2 submits this job with the pattern of the next night's command.
    cluster.run_job(nights.make_job(DAY, "--exclude", "b.dat", "--stable", "--exclude-sorted",
                                    storage.get_url(f"sorted/{DAY}")).replace(
        output=f"sorted/{DAY}-late-1", records=nights.deliver_file(DAY, "c.dat")))
    nights.deliver_file(DAY, "b.dat")
    nights.deliver_file(NEXT_DAY, "a.dat")
    nights.sort_day(NEXT_DAY)
    with expect_bug():
        nights.check_outputs()


def sort_shared_files(cluster, *days):
    cluster.start(1)
    nights = Nights(cluster, "--input", cluster.storage.get_url("scans/shared"))
    for index, day in enumerate(days):
        nights.deliver_file(day, "a.dat")
        nights.deliver_file("shared", f"{index}.dat")
        nights.sort_day(day)
    return nights


@mark_known_bug(184)
def test_night_accepts_an_undated_input_whose_last_file_was_removed(cluster, storage):
    nights = sort_shared_files(cluster, DAY)
    storage.delete_file("scans/shared/0.dat")
    nights.deliver_file("2027-03-20", "a.dat")
    result = nights.sort_day("2027-03-20", expected_status=(0, 2))
    storage.write_file("scans/shared/empty.dat", b"")
    nights.sort_day("2027-03-20")
    with expect_bug():
        assert result.returncode == 0


@mark_known_bug(184)
def test_two_deleted_nights_with_undated_files_are_sorted_again(cluster):
    nights = sort_shared_files(cluster, DAY, NEXT_DAY, "2027-03-03")
    for day in (DAY, NEXT_DAY):
        nights.delete_output(day)
    result = nights.sort_day(DAY, expected_status=(0, 2, 4))
    with expect_bug():
        assert "may already be sorted" not in result.stderr


@mark_known_bug(184)
def test_deleted_holder_refuses_no_late_file_of_a_linked_night(cluster, storage):
    for index, day in enumerate((DAY, "2027-03-20")):
        (storage.root / f"scans/batch{index}").mkdir(parents=True)
        (storage.root / "scans" / day).symlink_to(f"batch{index}")
    nights = sort_shared_files(cluster, DAY, "2027-03-20")
    storage.delete_file("scans/shared/0.dat")
    nights.delete_output(DAY)
    for day, name in (("2027-03-20", "late.dat"), ("2027-03-21", "a.dat")):
        nights.deliver_file(day, name)
    result = nights.sort_day("2027-03-21", expected_status=(0, 4))
    with expect_bug():
        assert result.returncode == 0


@mark_known_bug(184)
def test_corrected_file_that_refused_a_whole_window_is_not_sorted(cluster, storage):
    cluster.start(1)
    nights = Nights(cluster, "--input", storage.get_url("scans/shared"))
    window = {"RANGESORT_NIGHTLY_WINDOW_DAYS": "1"}
    records = nights.deliver_file("shared", "x.dat")
    for day in (DAY, NEXT_DAY, "2027-03-03"):
        nights.deliver_file(day, "a.dat")
    nights.sort_day(DAY, **window)
    storage.write_file("scans/shared/x.dat", records[::-1][1:].tobytes())
    assert "x.dat: has changed" in nights.sort_day(NEXT_DAY, expected_status=2, **window).stderr
    nights.sort_day("2027-03-03", expected_status=(2, 4), **window)
    with expect_bug():
        assert nights.list_outputs() == [DAY]
