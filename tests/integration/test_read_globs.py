"""Which outputs a glob stands for, and what readers report about the outputs that they lack."""

import json
import os
import subprocess

import numpy as np
import pytest

import rangesort
from support.cluster import BINARY
from support.gated_job import GatedJob
from support.inputs import InputTree
from support.outputs import get_output_url, pin_urls, publish_records
from support.process import wait_until
from support.reader_warnings import call_with_warnings, list_warnings
from support.records import KEY, Job, create_job, encode_integers, make_records, sort_records
from support.s3_proxy import insert_s3_proxy, make_error_action

pytestmark = pytest.mark.usefixtures("storage_environment")

SHARD_COUNT = 4


def create_night(storage, name, records, *options):
    return create_job(storage, records, *options, file_count=1, directory=f"scans/{name}",
                      output=f"sorted/{name}")


def publish_night(cluster, name, records):
    job = create_night(cluster.storage, name, records, "--allow-empty")
    cluster.run_job(job)
    return get_output_url(job)


def make_parcel_records(parcel_numbers, seed):
    records = make_records(len(parcel_numbers), seed=seed)
    records[:, 12:20] = encode_integers(parcel_numbers, ">u8")
    return records


def read_shard(cluster, urls, index):
    """Returns the records of a shard, on which both readers agree."""
    urls = pin_urls(cluster, *urls)
    output, _ = call_with_warnings(rangesort.SortedOutput, *urls)
    records = list(output.read_records(shard=(index, SHARD_COUNT)))
    assert cluster.run_command("read", *urls, "--shard",
                               f"{index}/{SHARD_COUNT}").stdout == b"".join(records)
    return records


@pytest.mark.parametrize(("first_numbers", "late_numbers"), [
    (range(1000, 2000, 2), range(200)), (range(1000, 2000, 2), range(1200, 3000)),
    ([7] * 50, range(20)), ([], range(20))], ids=["below", "above", "one parcel", "empty"])
def test_late_output_moves_no_record_to_another_shard(cluster, first_numbers, late_numbers):
    cluster.start(1)
    parts = [make_parcel_records(numbers, seed) for numbers, seed in
             [(first_numbers, 1), (late_numbers, 3), (range(0, 4000, 5), 5)]]
    urls = [publish_night(cluster, name, records) for name, records in
            zip(["03-01", "03-01-late-1", "03-01-late-2"], parts)]
    previous_shards = [[]] * SHARD_COUNT
    for output_count in (1, 2, 3):
        shards = [read_shard(cluster, urls[:output_count], index) for index in range(SHARD_COUNT)]
        assert all(set(previous) <= set(shard) for previous, shard in zip(previous_shards, shards))
        assert b"".join(sum(shards, [])) == sort_records(
            np.concatenate(parts[:output_count]), KEY).tobytes()
        parcel_ids = [{record[:20] for record in shard} for shard in shards]
        assert sum(map(len, parcel_ids)) == len(set.union(*parcel_ids))
        assert first_numbers or output_count == 1 or all(shards)
        previous_shards = shards
    assert all(read_shard(cluster, urls[1:], index) for index in range(SHARD_COUNT))


@pytest.mark.all_storages
@pytest.mark.parametrize("new_name", ["03-01-late-1", "03-02"])
def test_shard_of_glob_needs_pinned_urls(cluster, storage, new_name):
    cluster.start(1)
    parts = [make_records(1000), make_records(300, seed=3)]
    glob_url = storage.get_url("sorted/03-*")
    urls = [publish_night(cluster, "03-01", parts[0])]
    result = cluster.run_command("read", glob_url, "--shard", f"0/{SHARD_COUNT}", expected_status=2)
    assert result.stdout == b"" and "--list-outputs" in result.stderr

    urls.append(publish_night(cluster, new_name, parts[1]))
    result = cluster.run_command("read", glob_url, "--shard", f"1/{SHARD_COUNT}", expected_status=2)
    assert result.stdout == b"" and "--list-outputs" in result.stderr

    assert rangesort.find_outputs(glob_url) == urls
    urls = cluster.run_command("read", glob_url, "--list-outputs").stdout.decode().splitlines()
    assert urls == rangesort.SortedOutput(*rangesort.find_outputs(glob_url)).pinned_urls
    assert json.loads(cluster.run_command("read", glob_url, "--list-outputs", "--json").stdout) == {
        "outputs": urls}
    expected = sort_records(np.concatenate(parts), KEY).tobytes()
    assert b"".join(record for index in range(SHARD_COUNT)
                    for record in read_shard(cluster, urls, index)) == expected
    assert cluster.run_command("read", glob_url, "--shard", "0/1").stdout == expected


def check_unfinished_night(cluster, glob, finished_job, unfinished_job):
    """Checks that readers return the finished night and name the other, and a merge refuses."""
    glob_url, url = cluster.storage.get_url(glob), get_output_url(unfinished_job)
    result = cluster.run_command("read", glob_url)
    assert result.stdout == sort_records(finished_job.records, KEY).tobytes()
    assert f"warning: output={url} is left out" in result.stderr
    if "*" in glob.rpartition("/")[2]:
        assert call_with_warnings(rangesort.find_outputs, glob_url) == (
            [get_output_url(finished_job)], result.stderr.splitlines())
    merge = Job(cluster.storage, finished_job.records, (glob,), "month")
    result = cluster.run_command("submit", *cluster.get_coordinator_option(), *merge.get_options(),
                                 "--detach", expected_status=2)
    assert url in result.stderr and "the job is unfinished" in result.stderr


@pytest.mark.all_storages
@pytest.mark.parametrize(("suffix", "glob"), [("", "sorted/03-*"), ("/out", "sorted/03-*/out")])
def test_glob_reports_failed_night(cluster, storage, suffix, glob):
    cluster.start(1)
    finished = create_night(storage, f"03-01{suffix}", make_records(500))
    cluster.run_job(finished)
    failed = create_night(storage, f"03-02{suffix}", make_records(500, seed=3))
    storage.write_file(f"{failed.inputs[0]}/grown.dat", failed.records.tobytes() + b"x" * 100)
    assert cluster.run_job(failed, expected_status=1)["error"]["code"] == "input_duplicate"
    check_unfinished_night(cluster, glob, finished, failed)

    glob_url = storage.get_url(glob)
    cluster.run_job(Job(storage, finished.records, (glob,), "partial",
                        options=("--exclude", f"03-02{suffix}")))
    storage.delete_file(f"{failed.inputs[0]}/grown.dat")
    cluster.run_job(failed)
    result = cluster.run_command("read", glob_url)
    assert len(result.stdout) == 1000 * 100 and "left out" not in result.stderr
    merge = Job(storage, finished.records, (glob,), "month")
    assert cluster.run_job(merge)["input_bytes"] == 1000 * 100


@pytest.mark.all_storages
def test_glob_reports_running_and_queued_nights_until_they_are_cancelled(cluster, storage):
    finished = create_night(storage, "03-01", make_records(500), "--ranges", 1)
    running = create_night(storage, "03-02", make_records(5000, seed=3), "--ranges", 4)
    queued = create_night(storage, "03-03", make_records(500, seed=5))
    gated = GatedJob(cluster, first_occurrence=3, job=running)
    gated.add_workers(1)
    cluster.run_job(finished)
    gated.submit()
    gated.wait_for_status(lambda status: status["reduces"]["completed"] == 1)
    check_unfinished_night(cluster, "sorted/03-0[12]*", finished, running)

    queued_id = cluster.submit_job(queued)
    glob_url = storage.get_url("sorted/03-*")
    wait_until(lambda: "03-03" in cluster.run_command("read", glob_url).stderr,
               "a read names the queued night")
    check_unfinished_night(cluster, "sorted/03-0[13]*", finished, queued)
    assert cluster.get_status(queued_id)["state"] == "queued"

    cluster.run_client("cancel", queued_id)
    gated.run_to_success()
    cluster.wait_for_status(queued_id, lambda status: status["cleaned_up"])
    result = cluster.run_command("read", glob_url)
    assert (len(result.stdout), result.stderr) == (5500 * 100, "")


@pytest.mark.all_storages
@pytest.mark.parametrize("action", ["cancel", "repeat"])
def test_glob_reports_failed_night_after_its_work_has_expired(cluster, storage, action):
    cluster.start_coordinator("--retain-failed", "1s")
    cluster.start(1)
    finished = create_night(storage, "03-01", make_records(500))
    cluster.run_job(finished)
    failed = create_night(storage, "03-02", make_records(500, seed=3))
    storage.write_file("scans/03-02/copy.dat", failed.records.tobytes())
    job_id = cluster.run_job(failed, expected_status=1)["job_id"]
    wait_until(lambda: cluster.get_status(job_id)["cleaned_up"], "the failed job has expired")
    check_unfinished_night(cluster, "sorted/03-*", finished, failed)

    if action == "cancel":
        cluster.run_client("cancel", job_id)
    else:
        storage.delete_file("scans/03-02/copy.dat")
        assert cluster.run_job(failed)["job_id"] != job_id
        wait_until(lambda: cluster.get_status(job_id)["cleaned_up"], "the marker is deleted")
    assert cluster.run_command("read", storage.get_url("sorted/03-*")).stderr == ""
    assert [path for path in storage.list_files("sorted") + storage.list_temporary_entries(
        failed.output) if job_id in path] == []


@pytest.mark.all_storages
def test_night_that_is_queued_behind_a_merge_is_late_for_it(cluster, storage):
    night = create_night(storage, "03-01", make_records(500), "--ranges", 1)
    gated = GatedJob(cluster, job=Job(storage, night.records, ("sorted/03-*",), "month"))
    [worker] = gated.add_workers(1)
    cluster.run_job(night)
    gated.submit()
    worker.wait_for_fault("reduce.start", "block")
    queued = create_night(storage, "03-02", make_records(50, seed=5))
    queued_id = cluster.submit_job(queued)
    wait_until(lambda: "03-02" in cluster.run_command("read", storage.get_url("sorted/*")).stderr,
               "a read names the queued night")
    status = gated.run_to_success()
    assert status["input_warning"] is None
    assert status["late_files"] == [get_output_url(queued)]
    cluster.wait_for_job(queued_id)
    [warning] = list_warnings(cluster, storage.get_url("month"))
    assert "file_count=1" in warning and get_output_url(queued) in warning


@pytest.mark.all_storages
def test_glob_names_the_output_that_it_skips_for_its_underscore(cluster, storage):
    cluster.start(1)
    url, hidden_url = (publish_night(cluster, f"x/{name}", make_records(50, seed=seed))
                       for name, seed in [("a", 1), ("_urgent", 3)])
    storage.write_file("sorted/x/_logs/a.txt", b"no output")
    glob_url = storage.get_url("sorted/x/*")
    [warning] = cluster.run_command("read", glob_url).stderr.splitlines()
    assert f"output={hidden_url} is left out" in warning
    assert call_with_warnings(rangesort.find_outputs, glob_url) == ([url], [warning])
    nested_url = publish_night(cluster, "_y/a", make_records(50, seed=5))
    for glob in ("sorted/*/a", "sorted/*/a*"):
        assert nested_url in cluster.run_command("read", storage.get_url(glob)).stderr
    result = cluster.run_command("read", storage.get_url("sorted/x/_u*"))
    assert (len(result.stdout), result.stderr) == (50 * 100, "")


@pytest.mark.all_storages
def test_glob_names_an_unfinished_output_that_it_skips_for_its_underscore(cluster, storage):
    cluster.start(1)
    url = publish_night(cluster, "x/a", make_records(50))
    storage.write_file("sorted/x/_logs/_data/day/a.txt", b"no output")
    jobs = [create_night(storage, name, make_records(50, seed=3), "--prepare")
            for name in ("x/_urgent", "_y/a")]
    job_ids = [cluster.run_job(job)["job_id"] for job in jobs]
    glob_url = storage.get_url("sorted/x/*")
    [warning] = cluster.run_command("read", glob_url).stderr.splitlines()
    assert f"output={get_output_url(jobs[0])} is left out" in warning
    assert call_with_warnings(rangesort.find_outputs, glob_url) == ([url], [warning])
    for glob in ("sorted/*/a", "sorted/*/a*"):
        assert get_output_url(jobs[1]) in cluster.run_command("read", storage.get_url(glob)).stderr
    assert cluster.run_command("read", storage.get_url("sorted/x/*a*")).stderr == ""
    cluster.run_client("cancel", job_ids[0])
    wait_until(lambda: cluster.run_command("read", glob_url).stderr == "", "the job's cleanup")


def test_night_that_is_a_symbolic_link_hides_no_output(cluster, storage):
    cluster.start(1)
    finished = create_night(storage, "03-01", make_records(50))
    cluster.run_job(finished)
    (storage.root / "disk/night").mkdir(parents=True)
    os.symlink("../disk/night", storage.root / "sorted/03-02")
    linked = create_night(storage, "03-02", make_records(50, seed=3))
    url = get_output_url(linked)
    merge = Job(storage, finished.records, ("sorted/03-*",), "month")
    cluster.run_job(linked.replace(options=("--prepare",)))
    assert url in cluster.run_job(merge, expected_status=2)["error"]["message"]
    cluster.run_job(linked)
    late_url = publish_night(cluster, "03-02-late-1", make_records(50, seed=5))
    [warning] = list_warnings(cluster, url)
    assert late_url in warning and late_url in cluster.run_command("ranges", url).stderr
    assert list_warnings(cluster, url, late_url) == []
    assert cluster.run_job(merge)["input_bytes"] == 150 * 100


@pytest.mark.all_storages
def test_output_that_lost_its_manifest_is_not_taken_for_unfinished(cluster, storage):
    cluster.start(1)
    urls = [publish_night(cluster, f"03-0{day}", make_records(50, seed=2 * day)) for day in (1, 2)]
    storage.delete_file("sorted/03-02/_manifest.json")
    if storage.name == "s3":  # Of jobs whose state was lost.
        for job_id in ("0" * 16, "f" * 16):
            storage.write_file(f"sorted/03-02/_data/{job_id}/.unfinished", b"")
    glob_url = storage.get_url("sorted/03-*")
    assert urls[1] in cluster.run_command("read", glob_url, expected_status=2).stderr
    with pytest.raises(FileNotFoundError, match="03-02"):
        rangesort.SortedOutput(*rangesort.find_outputs(glob_url))


@pytest.mark.all_storages
def test_readers_name_the_late_outputs_that_they_were_not_given(cluster, storage):
    cluster.start(1)
    first_url, other_url = (publish_night(cluster, name, make_records(50, seed=seed))
                            for name, seed in [("03-1", 1), ("03-10", 3)])
    storage.write_file("sorted/03-1-late-2/notes.txt", b"no output")
    assert list_warnings(cluster, first_url) == []
    late_urls = [publish_night(cluster, f"03-1-late-{index}", make_records(50, seed=5 + index))
                 for index in (1, 3)]
    expected = [f"warning: output={first_url} lacks the records of its late output={url}: read "
                "both together" for url in late_urls]
    assert list_warnings(cluster, first_url) == expected
    assert cluster.run_command("ranges", first_url).stderr.splitlines() == expected
    assert list_warnings(cluster, other_url, first_url, late_urls[0]) == expected[1:]
    for urls in ([first_url, *late_urls], [other_url], late_urls[:1]):
        assert list_warnings(cluster, *urls) == []


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
@pytest.mark.parametrize("error", [(403, "AccessDenied"), (404, "NoSuchKey")], ids=str)
def test_reader_that_may_not_list_still_names_first_late_output(cluster, minio_server, monkeypatch,
                                                                error):
    cluster.start(1)
    urls = [publish_night(cluster, name, make_records(50, seed=2 * index))
            for index, name in enumerate(["03-01", "03-01-late-1", "03-02"])]
    proxy = insert_s3_proxy(cluster, minio_server)
    monkeypatch.setenv("AWS_ENDPOINT_URL", cluster.environment["AWS_ENDPOINT_URL"])
    rules = [proxy.add_rule(pattern, [make_error_action(*error)] * 100)
             for pattern in ("list-type=2", "03-02-late-1")]
    [warning] = list_warnings(cluster, urls[0])
    assert urls[1] in warning and list_warnings(cluster, urls[2]) == []
    assert all(rule.match_count > 0 for rule in rules)


@pytest.mark.all_storages
def test_merge_and_read_of_one_glob_order_equal_keys_alike(cluster, storage):
    cluster.start(1)
    names = ["03-01", "03-01-late-1", "03-01-late-2", "03-02"]
    parts = [make_records(200, parcel_count=3, seed=2 * index) for index in range(len(names))]
    for name, records in zip(names, parts):
        publish_night(cluster, name, records)
    expected = sort_records(np.concatenate(parts), KEY).tobytes()
    assert cluster.run_command("read", storage.get_url("sorted/03-*")).stdout == expected
    for output, input_path in [("from-glob", "sorted/03-*"), ("from-directory", "sorted")]:
        cluster.run_job(Job(storage, parts[0], (input_path,), output))
        assert cluster.run_command("read", storage.get_url(output)).stdout == expected


def test_glob_keeps_its_outer_brackets(cluster, storage):
    cluster.start(1)
    parts = {name: make_records(50, seed=2 * int(name)) for name in ("1", "2", "12")}
    for name, records in parts.items():
        publish_night(cluster, name, records)
    for arguments, names in [(["[12]"], ["1", "2"]), (["[0-9]*[0-9]"], ["12"]),
                             (["12", "--format", "raw", "[2]", "--", "[1]"], ["12", "2", "1"])]:
        result = subprocess.run([BINARY, "read", *arguments], cwd=storage.root / "sorted",
                                env=cluster.environment, capture_output=True, check=True)
        assert result.stdout == sort_records(
            np.concatenate([parts[name] for name in names]), KEY).tobytes()


def test_python_reader_keeps_its_output_when_a_link_to_it_moves(cluster):
    root = cluster.storage.root
    for index in range(2):
        publish_records(cluster, make_records(10_000, seed=2 * index + 1),
                        directory=f"input-{index}", output=f"night-{index}")
    os.symlink("night-0", root / "latest")
    output = rangesort.SortedOutput(str(root / "latest"))
    os.symlink("night-1", root / "new")
    os.replace(root / "new", root / "latest")
    try:
        result = sum(map(len, output.read_arrays()))
    except rangesort.DataLossError as error:
        result = error
    assert result == 10_000


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_glob_of_many_outputs_lists_no_range_file(cluster, minio_server):
    """The listing of a year's range files exceeds the limit of 384 MiB."""
    storage = cluster.storage
    publish_records(cluster, make_records(100), range_count=1)
    for path in storage.list_files("output"):
        content = storage.read_file(path)
        for index in range(65):
            storage.write_file(path.replace("output/", f"sorted/night-{index}/", 1), content)
    listed_range_counts = []

    def count_listed_ranges(request):
        reply = request.fetch_reply()
        listed_range_counts.append(reply.body.count(b"part-"))
        request.send_reply(reply)

    insert_s3_proxy(cluster, minio_server).add_rule(
        "list-type=2", iter(lambda: count_listed_ranges, None))
    result = cluster.run_command("read", storage.get_url("sorted/night-*"),
                                 "--duplicate-files", "keep")
    assert len(result.stdout) == 65 * 100 * 100 and listed_range_counts
    assert max(listed_range_counts) <= 1


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_reader_behind_a_gateway_without_listings_names_first_late_output(cluster, minio_server,
                                                                          monkeypatch):
    cluster.start(1)
    urls = [publish_night(cluster, name, make_records(50, seed=2 * index))
            for index, name in enumerate(["03-01", "03-01-late-1"])]
    proxy = insert_s3_proxy(cluster, minio_server)
    monkeypatch.setenv("AWS_ENDPOINT_URL", cluster.environment["AWS_ENDPOINT_URL"])
    for error in [(400, "InvalidRequest"), (401, "Unauthorized"), (404, "NoSuchBucket"),
                  (405, "MethodNotAllowed"), (501, "NotImplemented")]:
        proxy.rules.clear()
        rule = proxy.add_rule("list-type=2", [make_error_action(*error)] * 100)
        [warning] = list_warnings(cluster, urls[0])
        assert urls[1] in warning and rule.match_count >= 2


def test_output_with_an_underscore_is_not_left_out_if_it_is_named(cluster, storage):
    cluster.start(1)
    publish_night(cluster, "a", make_records(50))
    urls = [storage.get_url("sorted/*"), publish_night(cluster, "_x", make_records(50, seed=3))]
    result = cluster.run_command("read", *urls)
    assert (len(result.stdout), result.stderr) == (100 * 100, "")


def test_merge_says_how_to_remove_the_marker_of_an_unknown_job(cluster, storage):
    cluster.start(1)
    records = make_records(50)
    publish_night(cluster, "03-01", records)
    marker_path = storage.root / "sorted/.03-02.rangesort-0123456789abcdef"
    marker_path.mkdir()
    merge = Job(storage, records, ("sorted/03-*",), "month")
    message = cluster.run_job(merge, expected_status=2)["error"]["message"]
    assert str(marker_path) in message and "delete it" in message
    marker_path.rmdir()
    cluster.run_job(merge)


# In a versioned bucket, MinIO still lists the prefix of a deleted output.


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_glob_does_not_match_a_deleted_output(cluster, storage):
    storage.client.put_bucket_versioning(Bucket=storage.bucket,
                                         VersioningConfiguration={"Status": "Enabled"})
    cluster.start(1)
    tree = InputTree(cluster)
    for night in ("01", "02"):
        tree.write_files(f"in/{night}/a.dat")
        tree.sort([f"in/{night}"], f"sorted/{night}", [f"in/{night}/a.dat"])
    storage.delete_directory("sorted/02")
    glob = tree.get_url("sorted/*")
    assert cluster.run_command("read", glob).stderr == ""
    assert call_with_warnings(rangesort.find_outputs, glob) == ([tree.get_url("sorted/01")], [])
    tree.sort(["sorted/*"], "merged", ["in/01/a.dat"])
