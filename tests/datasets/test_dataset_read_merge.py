"""A job whose input names a dataset sorts the outputs that `read` would return."""

import json

import pytest

from support.checker import read_manifest
from support.datasets import REBUILD, RETRACT, Dataset, check_sorted_content, make_scans
from support.outputs import publish_records
from support.records import Job, make_records
from test_dataset_read import FIRST, SECOND, History

both_corrections = pytest.mark.parametrize("correction_option", [RETRACT, REBUILD],
                                           ids=["retract", "rebuild"])


def create_merge(cluster, inputs, output="month", *options):
    return Job(cluster.storage, make_records(1), tuple(inputs), output, options=options)


def check_merge(cluster, job, parts):
    """Returns the warnings of a read of the merge."""
    cluster.run_job(job)
    result = cluster.run_command("read", cluster.storage.get_url(job.output))
    check_sorted_content(result.stdout, parts)
    return result.stderr


def get_refusal(cluster, inputs):
    return cluster.run_job(create_merge(cluster, inputs, "refused"),
                           expected_status=2)["error"]["message"]


@pytest.mark.all_storages
def test_merge_takes_the_live_outputs(cluster):
    history = History(cluster)
    assert check_merge(cluster, create_merge(cluster, ["sorted/2027-03-0?"], "before"),
                       history.parts) == ""
    parts = history.correct_file()
    shell_expansion = [f"sorted/{name}" for name in history.dataset.list_outputs()]
    shell_expansion.append("sorted/_dataset")
    for index, inputs in enumerate([["sorted"], ["sorted/2027-03-*"], ["sorted/2027-03-0?"],
                                    shell_expansion]):
        job = create_merge(cluster, inputs, f"month-{index}")
        assert check_merge(cluster, job, parts) == ""
        assert cluster.run_job(job)["job_id"] == read_manifest(job)["job_id"]
    check_merge(cluster, create_merge(cluster, ["sorted"], "part", "--exclude", FIRST), [history.c])
    history.vacuum_outputs()
    assert check_merge(cluster, create_merge(cluster, [f"sorted/{FIRST}"]), parts[:3]) == ""


def test_other_paths_to_a_superseded_output_are_refused(cluster, storage):
    history = History(cluster)
    history.correct_file()
    (storage.root / "links").mkdir()
    (storage.root / "links/night").symlink_to(history.get_url(FIRST))
    for inputs in ([f"sorted/{FIRST}/part-*"], ["links"], ["sort*"], ["sort*/2027-03-02"]):
        assert "name that root" in get_refusal(cluster, inputs)
    check_merge(cluster, create_merge(cluster, [f"sorted/{SECOND}/part-*"]), [history.c])


@pytest.mark.all_storages
def test_merge_refuses_a_deleted_or_uncommitted_output(cluster):
    history = History(cluster)
    publish_records(cluster, make_records(10), output="sorted/2027-03-03")
    assert "has not committed" in get_refusal(cluster, ["sorted/2027-03-*"])
    history.dataset.delete_output(SECOND)
    assert "was deleted" in get_refusal(cluster, ["sorted/2027-03-0[12]"])


@pytest.mark.all_storages
def test_merge_refuses_a_file_beside_the_outputs(cluster, storage):
    history = History(cluster)
    extra = make_scans()
    storage.write_file("sorted/2027-03-extra.dat", extra.tobytes())
    for url in ("sorted", "sorted/2027-03-*"):
        assert "extra.dat: this file is in no output" in get_refusal(cluster, [url])
    check_merge(cluster, create_merge(cluster, ["sorted"], "without", "--exclude", "*-extra.dat"),
                history.parts)
    check_merge(cluster, create_merge(cluster, ["sorted/2027-03-0?", "sorted/*.dat"]),
                [*history.parts, extra])


@pytest.mark.all_storages
def test_merge_is_not_verified_after_a_correction_of_its_input(cluster, storage):
    history = History(cluster)
    check_merge(cluster, create_merge(cluster, ["sorted"]), history.parts)
    url = storage.get_url("month")
    history.dataset.run_command("expire", "--partition", SECOND)
    cluster.run_command("verify", url)
    history.correct_file()
    assert f"superseded by output={history.get_url(FIRST)}-revision-1" in cluster.run_command(
        "verify", url, expected_status=1).stderr
    cluster.run_command("verify", url, "--output-only")


def test_merge_is_verified_only_until_the_next_retraction_in_its_input(cluster, storage):
    history = History(cluster)
    parts = history.correct_file(RETRACT)
    assert check_merge(cluster, create_merge(cluster, ["sorted"]), parts) == ""
    url = storage.get_url("month")
    cluster.run_command("verify", url)
    history.dataset.withdraw_file(f"{FIRST}/b.dat")
    assert "retract" in cluster.run_command("verify", url, expected_status=1).stderr
    cluster.run_command("verify", url, "--output-only")


@both_corrections
def test_correction_before_the_seal_reaches_the_merge(cluster, correction_option):
    history = History(cluster)
    job = create_merge(cluster, ["sorted/2027-03-*"])
    cluster.run_job(job.replace(options=("--prepare",)))
    assert check_merge(cluster, job, history.correct_file(correction_option)) == ""


@both_corrections
def test_withdrawal_after_the_seal_is_reported_by_the_merge(cluster, correction_option):
    history = History(cluster)
    history.dataset.run_sync(*correction_option)
    cluster.workers[0].terminate()
    gate = cluster.create_gate()
    [worker] = cluster.start(1, faults=gate.make_rule("reduce.start"))
    job = create_merge(cluster, ["sorted/2027-03-*"])
    job_id = cluster.submit_job(job)
    worker.wait_for_fault("reduce.start")
    history.dataset.run_command("withdraw", "--workers", 1, "--memory", "16MiB", "--file",
                                history.dataset.get_file_url(f"{SECOND}/c.dat"))
    gate.open()
    [url] = cluster.wait_for_job(job_id)["changed_files"]
    assert url.startswith(history.get_url(f"{SECOND}/"))
    assert "changed_files" in history.check_read([cluster.storage.get_url("month")], history.parts)


def test_merge_reports_what_the_log_has_pending(cluster):
    cluster.start(1)
    dataset = Dataset(cluster, "--max-bad-files", 1)
    parts = [dataset.deliver_file(f"{FIRST}/a.dat")]
    repaired = dataset.deliver_file(f"{FIRST}/b.dat", cut_bytes=1)
    dataset.run_sync(expected_status=4)
    incomplete = create_merge(cluster, ["sorted"], "incomplete")
    assert "b.dat" in check_merge(cluster, incomplete, parts)
    assert [file["url"] for file in read_manifest(incomplete)["omitted_files"]] == [
        dataset.get_file_url(f"{FIRST}/b.dat")]

    parts.append(dataset.deliver_file(f"{FIRST}/b.dat", repaired))
    dataset.run_sync()
    assert "late-1 is left out" in check_merge(
        cluster, create_merge(cluster, [f"sorted/{FIRST}"], "first-output"), parts[:1])
    assert check_merge(cluster, create_merge(cluster, ["sorted"], "week"), parts) == ""
    assert check_merge(cluster, create_merge(cluster, ["week"], "month"), parts) == ""


def test_merge_is_verified_with_the_input_of_its_partitions(cluster):
    history = History(cluster)
    dataset = history.dataset
    dataset.deliver_file(f"{SECOND}/copy.dat", history.a)
    dataset.run_sync()
    for output, glob in [("month", "2027-*"), ("day", "*-02")]:
        cluster.run_job(create_merge(cluster, [f"sorted/{glob}"], output))

    def count_input_records(output, input_url, expected_status=0):
        return json.loads(cluster.run_command(
            "verify", cluster.storage.get_url(output), "--input", input_url, "--json",
            expected_status=expected_status).stdout)["input_record_count"]

    for input_url in (dataset.url, dataset.get_file_url("")):
        assert count_input_records("month", input_url) == 2000
    assert count_input_records("day", dataset.get_file_url(SECOND)) == 500
    assert count_input_records("day", dataset.get_file_url(""), expected_status=1) == 2000


def test_merge_of_an_output_that_is_a_link_takes_its_successor(cluster, storage):
    history = History(cluster)
    (storage.root / "sorted" / FIRST).rename(storage.root / "disk")
    (storage.root / "sorted" / FIRST).symlink_to("../disk")
    parts = history.correct_file()
    assert check_merge(cluster, create_merge(cluster, [f"sorted/{FIRST}"]), parts[:3]) == ""
