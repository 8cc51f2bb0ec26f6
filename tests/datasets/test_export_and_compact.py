"""`dataset export`, `dataset compact`, and the merge of late outputs by `dataset sync`."""

import json
import random

import numpy as np
import pytest

from support.checker import check_no_output, list_leftovers, read_manifest
from support.datasets import REBUILD, Dataset, check_sorted_content, make_scans
from support.outputs import convert_to_release_1_0, serialize_manifest
from support.process import wait_until
from support.records import KEY, Job, make_records
from support.text_outputs import KEYS, encode_rows, get_order
from support.text_outputs import make_scans as make_rows

REPLACE = ("--changed-files", "replace")


def run_merge(dataset, command, *options, **arguments):
    local_options = ["--workers", 1, "--memory", dataset.storage.worker_memory]
    return dataset.run_command(command, "--json", *(dataset.get_cluster_options() or local_options),
                               *options, **arguments)


def export_month(dataset, *options, name="month", **arguments):
    result = run_merge(dataset, "export", "--output", dataset.storage.get_url(name), *options,
                       **arguments)
    return json.loads(result.stdout)


def make_month_job(dataset, name="month"):
    return Job(dataset.storage, None, output=name)


def check_month(dataset, parts, name="month"):
    url = dataset.storage.get_url(name)
    check_sorted_content(dataset.cluster.run_command("read", url).stdout, parts)
    dataset.cluster.run_command("verify", url)
    assert list_leftovers(make_month_job(dataset, name)) == []
    return read_manifest(make_month_job(dataset, name))


def count_outputs(dataset):
    return [partition["output_count"] for partition in dataset.get_status()["partitions"]]


def create_nights(cluster, *options, record_count=500):
    """Returns a dataset whose first night has a late, a corrected and a withdrawn file, and its
    live records by path."""
    dataset = Dataset(cluster, *REPLACE, *options)
    parts = {}
    for paths in (["day-1/a.dat", "day-1/b.dat", "day-1/c.dat", "day-2/a.dat"], ["day-1/late.dat"],
                  ["day-1/a.dat"]):
        for path in paths:
            parts.pop(path, None)
            parts[path] = dataset.deliver_file(path, make_scans(record_count))
        dataset.run_sync()
    dataset.withdraw_file("day-1/b.dat")
    del parts["day-1/b.dat"]
    parts["day-2/a.dat"] = parts.pop("day-2/a.dat")
    return dataset, parts


@pytest.mark.all_storages
@pytest.mark.parametrize("compression", ["none", "zstd"])
def test_export_has_the_live_records_of_its_version(cluster, compression):
    cluster.start(2)
    dataset, parts = create_nights(cluster, "--compression", compression, record_count=15_000)
    version = dataset.get_version()
    status = export_month(dataset, "--ranges", 3)
    assert (status["version"], status["maps"]["total"]) == (version, 0)
    manifest = check_month(dataset, parts.values())
    assert manifest.get("compression", "none") == compression and "dataset" not in manifest
    assert manifest["retracted_input"]["record_count"] == 30_000
    assert dataset.get_version() == version

    dataset.withdraw_file("day-1/c.dat")
    export_month(dataset, "--as-of", version, "--partition", "day-1", name="earlier")
    check_month(dataset, list(parts.values())[:-1], "earlier")
    assert export_month(dataset, expected_status=2)["error"]["code"] == "invalid_argument"


def test_repeated_export_keeps_its_version_while_the_records_are_equal(cluster, storage):
    dataset, parts = create_nights(cluster)
    first = export_month(dataset)
    version_options = ("--as-of", first["version"])
    run_merge(dataset, "compact")
    for is_vacuumed in (False, True):
        if is_vacuumed:
            dataset.run_command("vacuum", "--retention", "0s")
            assert "day-1" not in dataset.list_outputs()
        for options in ((), version_options):
            repeated = export_month(dataset, *options)
            assert all(repeated[name] == first[name] for name in ("job_id", "version", "state"))
        export_month(dataset, "--compression", "zstd", expected_status=2)
    manifest = check_month(dataset, parts.values())
    error = export_month(dataset, *version_options, name="other", expected_status=1)["error"]
    assert "vacuumed" in error["message"]
    storage.delete_file(f"month/{manifest['ranges'][0]['path']}")
    export_month(dataset, expected_status=1)


@pytest.mark.all_storages
@pytest.mark.parametrize("withdrawn_names", [["b"], ["a", "b", "c"]])
def test_ranges_with_only_retracted_records_are_left_out(cluster, withdrawn_names):
    cluster.start(2)
    dataset, parts = Dataset(cluster, "--compression", "zstd"), {}
    for index, name in enumerate("abc"):
        records = make_records(3000, seed=10 * index)
        records[:, 0] = ord(name)
        parts[name] = dataset.deliver_file(f"day-1/{name}.dat", records)
    dataset.run_sync()
    for name in withdrawn_names:
        dataset.withdraw_file(f"day-1/{name}.dat")
        del parts[name]
    export_month(dataset, "--ranges", 12)
    assert len(check_month(dataset, parts.values())["ranges"]) < 12
    run_merge(dataset, "compact", "--ranges", 12)
    dataset.check_records(parts.values())
    assert list_leftovers(make_month_job(dataset, f"sorted/{dataset.list_outputs()[-1]}")) == []


def test_export_refers_to_the_source_tables(cluster, storage):
    cluster.start(1)
    dataset, parts = create_nights(cluster)
    export_month(dataset)
    input_list = json.loads(storage.read_file("month/_inputs.json"))
    assert input_list["inherited_sources"] == []
    assert input_list["unknown_sources"] == read_manifest(make_month_job(dataset))["input_urls"]
    run_merge(dataset, "compact")
    for output in ("month", "sorted"):
        for path, expected_status in (("day-1/c.dat", 2), ("day-1/b.dat", 0)):
            job = Job(storage, make_scans(), (output, dataset.get_file_path(path)),
                      f"{output}-and-{expected_status}")
            result = cluster.run_job(job, expected_status=expected_status)
            if expected_status != 0:
                assert dataset.get_file_url(path) in result["error"]["message"]


@pytest.mark.parametrize("is_compacted", [False, True])
def test_read_compares_the_sources_of_exports(cluster, storage, is_compacted):
    cluster.start(1)
    dataset, parts = create_nights(cluster)
    if is_compacted:
        run_merge(dataset, "compact")
    export_month(dataset)
    for name in ("day-1", "day-2"):
        export_month(dataset, "--partition", name, name=f"export-{name}")
    for paths in (("month", "sorted/day-1"), ("month", "export-day-2")):
        result = cluster.run_command("read", *map(storage.get_url, paths), expected_status=2)
        assert result.stdout == b""
        cluster.run_job(Job(storage, make_scans(), paths, "refused"), expected_status=2)
    for paths in (("export-day-1", "export-day-2"), ("export-day-1", "sorted/day-2")):
        result = cluster.run_command("read", *map(storage.get_url, paths), "--strict")
        check_sorted_content(result.stdout, parts.values())


def test_export_of_a_moved_dataset_is_refused_beside_other_input(cluster, storage):
    cluster.start(1)
    dataset, parts = create_nights(cluster)
    export_month(dataset)
    for name in ("day-1", "day-2"):
        export_month(dataset, "--partition", name, name=f"export-{name}")
    for path in storage.list_files(dataset.root):
        storage.write_file(path.replace(dataset.root, "moved", 1), storage.read_file(path))
        storage.delete_file(path)
    paths = ("month", "moved/day-1")
    result = cluster.run_command("read", *map(storage.get_url, paths), expected_status=2)
    assert result.stdout == b"" and "was moved or deleted" in result.stderr
    status = cluster.run_job(Job(storage, make_scans(), paths, "refused"), expected_status=2)
    assert "was moved or deleted" in status["error"]["message"]
    for path in storage.list_files("month"):
        storage.write_file(f"mixed/{path}", storage.read_file(path))
    cluster.run_job(Job(storage, make_scans(), ("mixed",), "accepted"))
    storage.write_file("mixed/c.dat", parts["day-1/c.dat"].tobytes())
    status = cluster.run_job(Job(storage, make_scans(), ("mixed",), "refused"), expected_status=2)
    assert "was moved or deleted" in status["error"]["message"]
    for arguments in ([storage.get_url("month"), "--strict"],
                      [storage.get_url("export-day-*"), "--duplicate-files", "keep"]):
        check_sorted_content(cluster.run_command("read", *arguments).stdout, parts.values())


def test_export_refusals(cluster):
    dataset = Dataset(cluster)
    dataset.deliver_file("day-1/a.dat")
    dataset.deliver_file("day-1/bad.dat", cut_bytes=1)
    dataset.run_sync("--max-bad-files", 1, expected_status=4)
    dataset.deliver_file("2027-03-02/a.dat")
    cluster.run_command("sort", "--input", dataset.get_file_url("2027-03-02"), "--key", "0:20",
                        "--output", f"{dataset.url}/2027-03-02", "--workers", 1)
    dataset.run_sync(expected_status=4)
    for options, name, status, text in [
            (["--strict"], "month", 1, "bad.dat"), ([], "month", 2, "another key"),
            (["--partition", "day-3"], "month", 2, "day-3"), ([], "sorted/month", 2, "outside")]:
        error = export_month(dataset, *options, name=name, expected_status=status)["error"]
        assert text in error["message"]
        check_no_output(make_month_job(dataset, name))
    [omitted] = export_month(dataset, "--partition", "day-1")["omitted_files"]
    assert omitted["url"] == dataset.get_file_url("day-1/bad.dat")


@pytest.mark.all_storages
def test_compaction_keeps_the_records_and_the_source_column(cluster):
    cluster.start(2)
    dataset, parts = create_nights(cluster, "--compression", "zstd", record_count=15_000)
    version = dataset.get_version()
    assert json.loads(run_merge(dataset, "compact", "--ranges", 3).stdout)["compacted"] == ["day-1"]
    assert count_outputs(dataset) == [1, 1]
    dataset.check_records(parts.values())
    assert dataset.run_read("--since", version, "--format", "jsonl").stdout == b""
    assert json.loads(run_merge(dataset, "compact").stdout)["compacted"] == []

    dataset.run_command("vacuum", "--retention", "0s")
    dataset.archive_input("day-1")
    dataset.withdraw_file("day-1/late.dat")
    del parts["day-1/late.dat"]
    for _ in range(2):
        dataset.check_records(parts.values())
        cluster.run_command("verify", dataset.url)
        run_merge(dataset, "compact")
    assert count_outputs(dataset) == [1, 1]


@pytest.mark.parametrize("format_name", ["csv", "jsonl"])
def test_text(cluster, storage, format_name):
    cluster.start(2)
    dataset, rows = Dataset(cluster), {}
    arguments = [{KEY: KEYS[format_name]}.get(part, part) for part in
                 dataset.get_sync_arguments("--ranges", 2, "--compression", "zstd")]
    for names in ("abc", "d"):
        for name in names:
            rows[name] = make_rows(random.Random(name), 8000)
            storage.write_file(dataset.get_file_path(f"day-1/{name}.{format_name}"),
                               encode_rows(format_name, rows[name]))
        cluster.run_command(*arguments)
    for name in "bd":
        dataset.withdraw_file(f"day-1/{name}.{format_name}")
        del rows[name]
        expected = encode_rows(format_name, sorted(sum(rows.values(), []), key=get_order))
        export_month(dataset, "--ranges", 5, name=name)
        assert cluster.run_command("read", storage.get_url(name)).stdout == expected
        run_merge(dataset, "compact", "--ranges", 3)
        assert dataset.run_read().stdout == expected and count_outputs(dataset) == [1]
    cluster.run_command("verify", dataset.url)


def test_verify_compares_an_export_with_the_log(cluster, storage):
    cluster.start(2)
    dataset, _ = create_nights(cluster)
    export_month(dataset, "--partition", "day-2")
    export_month(dataset, name="all")
    url = storage.get_url("month")
    assert "notice" not in cluster.run_command("verify", url).stderr
    # As if its job had left out the outputs of a night.
    storage.write_file("month/_manifest.json", serialize_manifest({
        **read_manifest(make_month_job(dataset)),
        "input_urls": read_manifest(make_month_job(dataset, "all"))["input_urls"]}))
    assert "the dataset's log has" in cluster.run_command("verify", url, expected_status=1).stderr
    storage.delete_directory("sorted")
    assert "only by the totals" in cluster.run_command("verify", storage.get_url("all")).stderr


def start_blocked_merge(cluster, command, *options):
    """Returns the dataset, its parts, the command's process, and the gate of its reduces."""
    gate = cluster.create_gate()
    cluster.start(2, faults=gate.make_rule("reduce.step"))
    dataset, parts = create_nights(cluster)
    process = cluster.start_process("dataset", command, dataset.url, *dataset.get_cluster_options(),
                                    *options)
    wait_until(lambda: cluster.count_faults("reduce.step", "block"), "the merge is blocked")
    return dataset, parts, process, gate


def test_corrections_during_a_compaction_are_neither_blocked_nor_lost(cluster):
    dataset, parts, process, gate = start_blocked_merge(cluster, "compact")
    dataset.withdraw_file("day-1/late.dat")
    correction = dataset.deliver_file("day-1/c.dat")
    dataset.run_sync()
    expected_parts = [parts["day-1/a.dat"], correction, parts["day-2/a.dat"]]
    dataset.check_records(expected_parts)
    assert process.is_running()
    gate.open()
    assert process.wait_for_exit() == 0
    assert count_outputs(dataset) == [3, 1]
    dataset.check_records(expected_parts)
    cluster.run_command("verify", dataset.url)


def test_interrupted_export_keeps_its_version_during_a_correction(cluster, storage):
    options = ("--output", storage.get_url("month"))
    dataset, parts, process, gate = start_blocked_merge(cluster, "export", *options)
    process.kill()
    dataset.deliver_file("day-1/c.dat")
    dataset.run_sync()
    gate.open()
    [job_id] = [job["job_id"] for job in cluster.run_client("status")["jobs"]
                if job["output"] == options[1]]
    cluster.wait_for_job(job_id)
    check_month(dataset, parts.values())


@pytest.mark.parametrize("action", ["repeat", "abort", "expire"])
def test_interrupted_compaction(cluster, action):
    dataset, parts, process, gate = start_blocked_merge(cluster, "compact")
    compacted, other = dataset.get_status()["partitions"]
    assert compacted["open_compaction"]["inputs"] == compacted["outputs"]
    assert (compacted["state"], other["open_compaction"]) == ("complete", None)
    output_path = compacted["open_compaction"]["output"]
    assert (f"open compaction of day-1: output_count=4 into output={output_path}"
            in dataset.run_command("status").stdout.decode())
    if action == "repeat":
        process.restart()
    else:
        dataset.run_command(action, "--partition", "day-1")
    gate.open()
    assert process.wait_for_exit() == (0 if action == "repeat" else 1)
    if action == "abort":
        assert count_outputs(dataset) == [4, 1]
        run_merge(dataset, "compact")
    dataset.check_records([parts["day-2/a.dat"]] if action == "expire" else parts.values())
    assert count_outputs(dataset)[0] == (0 if action == "expire" else 1)
    assert dataset.get_status()["partitions"][0]["open_compaction"] is None
    assert all(job["state"] in ("succeeded", "cancelled")
               for job in cluster.run_client("status")["jobs"])


def test_damaged_source_column_fails_the_merges(cluster, storage):
    cluster.start(1)
    dataset, parts = create_nights(cluster)
    path = "sorted/day-1/_sources-00000.bin"
    content = storage.read_file(path)
    storage.write_file(path, bytes([content[0] ^ 1]) + content[1:])
    assert path in run_merge(dataset, "compact", expected_status=1).stderr
    export_month(dataset, expected_status=1)
    check_no_output(make_month_job(dataset))
    storage.write_file(path, content)
    export_month(dataset)
    check_month(dataset, parts.values())
    run_merge(dataset, "compact")
    dataset.check_records(parts.values())


@pytest.mark.parametrize("is_release_1_0", [False, True])
def test_compaction_of_an_adopted_output(cluster, storage, is_release_1_0):
    cluster.start(1)
    dataset = Dataset(cluster)
    parts = [dataset.deliver_file("day-1/a.dat")]
    job = Job(storage, parts[0], ("scans/day-1",), "sorted/day-1")
    cluster.run_job(job)
    if is_release_1_0:
        convert_to_release_1_0(job)
    dataset.run_command("init", "--corrections", "retract")
    parts.append(dataset.deliver_file("day-1/late.dat"))
    dataset.run_sync()
    result = run_merge(dataset, "compact", expected_status=2 if is_release_1_0 else 0)
    assert (b"release 1.0" in result.stdout) == is_release_1_0
    assert count_outputs(dataset) == [2 if is_release_1_0 else 1]
    dataset.withdraw_file("day-1/late.dat")
    dataset.check_records(parts[:1])


@pytest.mark.parametrize("options", [(), REBUILD])
def test_sync_merges_small_late_outputs(cluster, options):
    cluster.start(1)
    dataset, parts, output_counts = Dataset(cluster, *options), [], []
    for index in range(11):
        parts.append(dataset.deliver_file(f"day-1/{index:02}.dat"))
        dataset.run_sync()
        output_counts += count_outputs(dataset)
    assert output_counts == [1, 2, 3, 4, 5, 6, 7, 8, 2, 3, 4]
    dataset.withdraw_file("day-1/03.dat")
    dataset.check_records(parts[:3] + parts[4:])


def test_idle_sync_does_not_repeat_a_failed_merge(cluster, storage):
    cluster.start(1)
    dataset = Dataset(cluster)
    for index in range(9):
        if index == 8:
            (path,) = [path for path in storage.list_files("sorted/day-1-late-1")
                       if "part-" in path and ".dat" in path]
            storage.write_file(path, storage.read_file(path)[::-1])
        dataset.deliver_file(f"day-1/{index:02}.dat")
        dataset.run_sync("--verify-bytes", 0)
    assert count_outputs(dataset) == [9]
    paths = storage.list_files("sorted/_dataset")
    dataset.run_sync("--verify-bytes", 0)
    assert storage.list_files("sorted/_dataset") == paths


def test_job_takes_the_pinned_urls_of_a_version(cluster, storage):
    cluster.start(1)
    dataset, parts = create_nights(cluster)
    urls = dataset.run_read("--list-outputs").stdout.decode().split()
    dataset.withdraw_file("day-1/c.dat")
    cluster.run_client("submit", *[part for url in urls for part in ("--input", url)],
                       "--output", storage.get_url("month"), "--key", KEY)
    assert check_month(dataset, parts.values())["record_count"] == len(np.vstack([*parts.values()]))
