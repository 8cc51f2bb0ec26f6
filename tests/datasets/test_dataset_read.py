"""`read` and `ranges` return one committed version of a dataset, or fail with the cause."""

import itertools
import json
import shutil

import pytest

from support.credential_service import issue_credentials
from support.datasets import REBUILD, Dataset, check_sorted_content
from support.outputs import get_output_url, publish_records, serialize_manifest
from support.records import KEY, Job, make_records
from support.s3_proxy import Reply, insert_s3_proxy, make_error_action

FIRST, SECOND = "2027-03-01", "2027-03-02"
CORRECT = ("--changed-files", "replace")


class History:
    """The outputs FIRST (a, b), FIRST-late-1 (late) and SECOND (c), in `version`."""

    def __init__(self, cluster):
        cluster.start(1)
        self.cluster = cluster
        self.dataset = dataset = Dataset(cluster)
        self.a, self.b, self.c = (dataset.deliver_file(path) for path in (
            f"{FIRST}/a.dat", f"{FIRST}/b.dat", f"{SECOND}/c.dat"))
        dataset.run_sync()
        self.first_version = dataset.get_version()
        self.late = dataset.deliver_file(f"{FIRST}/late.dat")
        dataset.run_sync()
        self.version = dataset.get_version()
        self.parts = [self.a, self.b, self.late, self.c]

    def correct_file(self, correction_option=REBUILD):
        """By default supersedes both outputs of FIRST. Returns the parts of the new version."""
        corrected = self.dataset.deliver_file(f"{FIRST}/a.dat")
        self.dataset.run_sync(*CORRECT, *correction_option)
        return [self.b, self.late, corrected, self.c]

    def vacuum_outputs(self):
        self.dataset.run_command("vacuum", "--retention", "0s")
        assert FIRST not in self.dataset.list_outputs()

    def get_url(self, name):
        return f"{self.dataset.url}/{name}"

    def check_read(self, arguments, parts):
        """Returns the warnings."""
        result = self.cluster.run_command("read", *arguments)
        check_sorted_content(result.stdout, parts)
        return result.stderr

    def check_failure(self, arguments, expected_status, *expected_texts):
        result = self.cluster.run_command("read", *arguments, expected_status=expected_status)
        assert result.stdout == b""
        for text in expected_texts:
            assert text in result.stderr

    def list_pinned_urls(self, *arguments):
        return self.cluster.run_command("read", *arguments,
                                        "--list-outputs").stdout.decode().splitlines()


@pytest.fixture
def history(cluster):
    return History(cluster)


@pytest.mark.all_storages
def test_each_way_to_name_outputs_selects_one_version(history):
    root, get_url = history.dataset.url, history.get_url
    a, b, late, c = history.parts
    first_version = ["--as-of", history.first_version]
    for arguments, parts in [
            ([root], [a, b, late, c]), ([f"{root}/"], [a, b, late, c]),
            ([root, "--partition", FIRST], [a, b, late]), ([root, "--partition", "*-02"], [c]),
            ([root, *first_version], [a, b, c]), ([get_url("2027-03-0[1]")], [a, b, late]),
            ([get_url("*")], [a, b, late, c]), ([get_url("*-01"), *first_version], [a, b]),
            ([f"{root[:-1]}?"], [a, b, late, c]), ([f"{root[:-1]}?/*-01"], [a, b, late]),
            ([get_url(SECOND), get_url(f"{FIRST}*")], [c, a, b, late]),
            ([get_url(FIRST), *first_version], [a, b])]:
        assert history.check_read([*arguments, "--strict"], parts) == ""

    corrected_parts = history.correct_file()
    shell_expansion = list(map(get_url, history.dataset.list_outputs()))
    assert len(shell_expansion) == 4
    shell_expansion.append(get_url("_dataset"))
    for arguments in ([root], [get_url("2027-*")], shell_expansion):
        assert history.check_read(arguments, corrected_parts) == ""
    history.check_read([root, "--as-of", history.version], history.parts)
    history.vacuum_outputs()
    for name in (FIRST, f"{FIRST}-late-1", "2027-03-0[1]"):
        assert history.check_read([get_url(name)], corrected_parts[:3]) == ""


def test_name_of_one_output_warns_of_the_others(history):
    for name, parts, other_name in [(FIRST, history.parts[:2], f"{FIRST}-late-1"),
                                    (f"{FIRST}-late-1", [history.late], FIRST)]:
        [warning] = history.check_read([history.get_url(name)], parts).splitlines()
        assert f"output={history.get_url(other_name)} is left out" in warning
        history.check_failure([history.get_url(name), "--strict"], 1, "--strict")


def test_invalid_selection_is_refused(history, cluster):
    root, get_url = history.dataset.url, history.get_url
    standalone_url = get_output_url(publish_records(cluster, make_records(10)))
    old_urls = history.list_pinned_urls(root, "--as-of", history.first_version)
    for arguments, cause in [
            ([root, "--partition", "2028-*"], "no partition that matches"),
            ([root, "--as-of", history.version + 1], f"version={history.version + 1}"),
            ([root, "--as-of", 0], "has no partition"),
            ([get_url("2028-*")], "matches no output"),
            ([get_url("*-late-*")], "matches no output"),
            ([get_url(f"{FIRST}-late-1"), "--as-of", history.first_version], "not committed"),
            ([get_url(FIRST), "--partition", FIRST], "needs the root"),
            ([standalone_url, "--partition", FIRST], "needs the root"),
            ([standalone_url, "--as-of", 1], "exactly one dataset"),
            ([*old_urls, "--as-of", history.version], "contradicts"),
            ([old_urls[0], history.list_pinned_urls(root)[1]], "one version")]:
        history.check_failure(arguments, 2, cause)


@pytest.mark.all_storages
def test_shards_need_a_version_and_keep_it_during_a_correction(history, cluster):
    root = history.dataset.url
    for argument in (root, history.get_url(FIRST), history.get_url("2027-*")):
        history.check_failure([argument, "--shard", "0/2"], 2, f"--as-of {history.version}")
    selections = [history.list_pinned_urls(root), [root, "--as-of", history.version]]
    assert all(url.endswith(f"&version={history.version}") for url in selections[0])

    def read_shards(arguments, indexes):
        return [cluster.run_command("read", *arguments, "--shard", f"{index}/4").stdout
                for index in indexes]

    first_shards = [read_shards(arguments, (0, 1)) for arguments in selections]
    history.correct_file()
    for arguments, shards in zip(selections, first_shards):
        shards += read_shards(arguments, (2, 3))
        assert all(shards)
        check_sorted_content(b"".join(shards), history.parts)
    earlier_selection = [root, "--as-of", history.first_version, "--shard-version", history.version]
    for earlier, later in zip(read_shards(earlier_selection, range(4)), first_shards[0]):
        assert all(earlier[offset:offset + 100] in later for offset in range(0, len(earlier), 100))

    history.check_failure([selections[0][0].partition("&")[0]], 2, "was replaced")
    history.vacuum_outputs()
    for arguments in selections:
        history.check_failure([*arguments, "--shard", "3/4"], 1, "vacuumed")


@pytest.mark.all_storages
@pytest.mark.parametrize("point", ["read.after_snapshot", "read.before_records"])
@pytest.mark.parametrize("is_vacuumed", [False, True], ids=["correction", "vacuum"])
def test_paused_read_returns_its_version_or_fails(history, cluster, point, is_vacuumed):
    gate = cluster.create_gate()
    reader = cluster.start_process("read", history.get_url("2027-*"), faults=gate.make_rule(point))
    reader.wait_for_fault(point, "block")
    history.correct_file()
    if is_vacuumed:
        history.vacuum_outputs()
    gate.open()
    assert reader.wait_for_exit() == (1 if is_vacuumed else 0)
    check_sorted_content(reader.stdout_path.read_bytes(), [] if is_vacuumed else history.parts)
    assert ("vacuumed" in reader.read_log()) == is_vacuumed


@pytest.mark.all_storages
def test_published_output_is_not_read_before_its_commit(cluster):
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("dataset.before_commit", 4))
    history = History(cluster)
    corrected = history.dataset.deliver_file(f"{FIRST}/a.dat")
    sync = history.dataset.start_sync(*CORRECT)
    coordinator.wait_for_fault("dataset.before_commit", "block")
    assert f"{FIRST}-revision-1" in history.dataset.list_outputs()
    for argument in (history.dataset.url, history.get_url("2027-*")):
        assert "open transaction" in history.check_read([argument], history.parts)
    history.check_failure([history.get_url(f"{FIRST}-revision-1")], 2, "not committed")
    gate.open()
    assert sync.wait_for_exit() == 0
    assert history.dataset.check_records([history.b, history.late, corrected, history.c]) == ""


def test_warnings_are_the_pending_files_of_the_selected_version(history):
    dataset = history.dataset
    repaired = dataset.deliver_file(f"{SECOND}/bad.dat", cut_bytes=1)
    good = dataset.deliver_file(f"{SECOND}/good.dat")
    dataset.run_sync("--max-bad-files", 1, expected_status=4)
    pending_version = dataset.get_version()
    [warning] = dataset.check_records([*history.parts, good]).splitlines()
    assert f"partition={SECOND}" in warning and "bad.dat" in warning
    history.check_failure([dataset.url, "--strict"], 1, "bad.dat")
    assert dataset.check_records(history.parts[:3], "--partition", FIRST) == ""

    dataset.deliver_file(f"{SECOND}/bad.dat", repaired)
    dataset.run_sync("--max-bad-files", 1)
    assert dataset.check_records([*history.parts, good, repaired]) == ""
    assert "bad.dat" in dataset.check_records([*history.parts, good], "--as-of", pending_version)


@pytest.mark.all_storages
def test_deleted_output_fails_the_read_until_it_has_expired(history):
    dataset, get_url = history.dataset, history.get_url
    dataset.delete_output(SECOND)
    for argument in (dataset.url, get_url("2027-*"), get_url(SECOND)):
        history.check_failure([argument], 1, get_url(SECOND), "was deleted", "dataset expire")
    dataset.check_records(history.parts[:3], "--partition", FIRST)

    dataset.run_command("expire", "--partition", SECOND)
    assert dataset.check_records(history.parts[:3]) == ""
    assert "has expired" in history.check_read([get_url("2027-*")], history.parts[:3])
    for arguments in ([get_url(SECOND)], [get_url("*-02")], [dataset.url, "--partition", SECOND]):
        history.check_failure(arguments, 1, "has expired")


def test_output_that_differs_from_the_log_is_refused(history, storage):
    path = f"sorted/{SECOND}/_manifest.json"
    manifest = json.loads(storage.read_file(path))
    storage.write_file(path, serialize_manifest({**manifest, "job_id": "0" * 16}))
    history.check_failure([history.dataset.url], 1, "was replaced", manifest["job_id"])
    shutil.rmtree(history.get_url(SECOND))
    shutil.copytree(history.get_url(f"{FIRST}-late-1"), history.get_url(SECOND))
    history.check_failure([history.get_url("*-02")], 1, "was replaced")


@pytest.mark.all_storages
def test_output_that_the_log_lacks_is_left_out_with_a_warning(history, cluster):
    job = publish_records(cluster, make_records(10), output=f"sorted/{SECOND}-late-1")
    url = get_output_url(job)
    for argument, parts in [(history.dataset.url, history.parts),
                            (history.get_url("2027-*"), history.parts),
                            (history.get_url(SECOND), [history.c])]:
        [warning] = history.check_read([argument], parts).splitlines()
        assert f"output={url} is left out" in warning
    history.check_failure([history.get_url("*-02-late-*")], 2, "has not committed it")
    assert history.dataset.check_records(history.parts[:3], "--partition", FIRST) == ""
    history.check_read([url], [job.records])


def test_copy_of_an_output_is_read_only_outside_its_dataset(history, storage):
    corrected_parts = history.correct_file()
    backup = shutil.copytree(history.dataset.url, storage.root / "backup")
    assert history.check_read([backup], corrected_parts) == ""
    shutil.rmtree(backup / "_dataset")
    history.check_failure([backup], 2, "no log of a dataset (_dataset)")
    [warning] = history.check_read([backup / SECOND], [history.c]).splitlines()
    assert "is a copy" in warning
    history.check_failure([backup / FIRST], 1, "was superseded or corrected")
    for marker in backup.glob("*/part--retracted"):
        marker.rmdir()
    assert "may be superseded" in history.check_read([backup / FIRST], history.parts[:2])
    history.check_failure([backup / "2027-*"], 2, "supersedes other outputs")

    inner_copy = shutil.copytree(history.get_url(FIRST), history.get_url("2027-03-03"))
    history.check_failure([inner_copy], 2, "not committed")
    assert "2027-03-03 is left out" in history.check_read([history.get_url("2027-*")],
                                                          corrected_parts)


def test_symbolic_links_lead_into_and_out_of_a_dataset(history, storage):
    shutil.move(history.get_url(SECOND), storage.root / "disk")
    (storage.root / "sorted" / SECOND).symlink_to("../disk")
    (storage.root / "links").mkdir()
    (storage.root / "links/latest").symlink_to(history.get_url(FIRST))
    corrected_parts = history.correct_file()
    for name in ("links/latest", "links/*"):
        assert history.check_read([storage.root / name], corrected_parts[:3]) == ""
    for arguments in ([history.dataset.url], history.list_pinned_urls(history.dataset.url),
                      [history.get_url("2027-*")]):
        assert history.check_read(arguments, corrected_parts) == ""


@pytest.mark.parametrize("damage", ["changed entry", "missing entry", "missing entry 0",
                                    "missing newest entries"])
def test_damaged_log_fails_the_read(history, storage, damage):
    history.correct_file()
    version = 0 if damage.endswith("0") else history.version
    path = f"sorted/_dataset/log/{version:020}.json"
    if damage == "changed entry":
        content = storage.read_file(path)
        assert b'"job_id"' in content
        storage.write_file(path, content.replace(b'"job_id"', b'"job_id" ', 1))
    elif damage == "missing newest entries":
        for directory in ("log", "receipts"):
            for path in storage.list_files(f"sorted/_dataset/{directory}")[version + 1:]:
                storage.delete_file(path)
    else:
        storage.delete_file(path)
    cause = "the log ends at" if "newest" in damage else "log entry"
    for name in ("", FIRST, "2027-*"):
        history.check_failure([history.get_url(name)], 1, cause)
    merge = Job(storage, history.a, (f"sorted/{FIRST}",), "month")
    assert cause in history.cluster.run_job(merge, expected_status=2)["error"]["message"]


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
@pytest.mark.parametrize("reply", ["denial", "gateway's 404", "gateway's 404 at the end"])
def test_unreadable_log_fails_the_read(history, cluster, minio_server, reply):
    history.correct_file()
    action = (make_error_action(403, "AccessDenied") if reply == "denial"
              else lambda request: request.send_reply(Reply(404, b"page not found\n")))
    pattern = f"log/{history.dataset.get_version() + 1:020}" if "end" in reply else "_dataset"
    rule = insert_s3_proxy(cluster, minio_server).add_rule(pattern, itertools.repeat(action))
    cluster.shorten_retry_period()
    readers = [cluster.start_process("read", history.get_url(name))
               for name in (FIRST, "2027-*")]
    for reader in readers:
        assert reader.wait_for_exit() == (1 if reply == "denial" else 3)
        assert reader.stdout_path.read_bytes() == b"" and "_dataset" in reader.read_log()
    assert rule.match_count > 0


def limit_reads_to_prefixes(cluster, minio_server, *paths, allows_jobs=False):
    bucket_arn = f"arn:aws:s3:::{cluster.storage.bucket}"
    patterns = [path + ("*" if allows_jobs else "/*") for path in paths]
    statements = [{"Effect": "Allow", "Action": ["s3:GetObject"],
                   "Resource": [f"{bucket_arn}/{pattern}" for pattern in patterns]}]
    if allows_jobs:
        statements.append({"Effect": "Allow", "Action": ["s3:ListBucket"], "Resource": [bucket_arn],
                           "Condition": {"StringLike": {"s3:prefix": patterns}}})
    credentials = issue_credentials(minio_server,
                                    {"Version": "2012-10-17", "Statement": statements})
    cluster.environment.update(AWS_ACCESS_KEY_ID=credentials["AccessKeyId"],
                               AWS_SECRET_ACCESS_KEY=credentials["SecretAccessKey"],
                               AWS_SESSION_TOKEN=credentials["SessionToken"])


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_policy_for_one_prefix_reads_only_a_standalone_output(history, cluster, minio_server):
    job = publish_records(cluster, make_records(100), output="results/2027/night")
    limit_reads_to_prefixes(cluster, minio_server, job.output, f"sorted/{FIRST}")
    history.check_read([get_output_url(job), "--strict"], [job.records])
    history.check_failure([history.get_url(FIRST)], 1, "_dataset", "AccessDenied")


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_policy_for_one_prefix_reads_no_superseded_adopted_output(cluster, minio_server):
    job = publish_records(cluster, make_records(100), directory=f"scans/{FIRST}",
                          output=f"sorted/{FIRST}")
    dataset = Dataset(cluster)
    dataset.run_command("init")
    [path, *_] = cluster.storage.list_files(f"scans/{FIRST}")
    dataset.withdraw_file(path.removeprefix("scans/"))
    limit_reads_to_prefixes(cluster, minio_server, job.output)
    result = cluster.run_command("read", get_output_url(job), expected_status=1)
    assert result.stdout == b"" and "superseded" in result.stderr and "_dataset" in result.stderr


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_policy_for_one_prefix_warns_of_an_adopted_output(cluster, minio_server, tmp_path):
    job = publish_records(cluster, make_records(100), directory=f"scans/{FIRST}",
                          output=f"sorted/{FIRST}")
    dataset = Dataset(cluster)
    dataset.run_command("init")
    marker_path = f"{job.output}/_adopted"
    assert cluster.storage.read_file(marker_path) == b""
    cluster.storage.delete_file(marker_path)  # As release 2.0 has left it.
    dataset.run_command("vacuum")
    limit_reads_to_prefixes(cluster, minio_server, job.output)
    result = cluster.run_command("read", get_output_url(job))
    assert len(result.stdout) == job.records.size and "was adopted" in result.stderr
    cluster.run_command("read", get_output_url(job), "--strict", expected_status=1)
    limit_reads_to_prefixes(cluster, minio_server, job.output, allows_jobs=True)
    result = cluster.run_command("sort", "--input", get_output_url(job), "--output",
                                 tmp_path / "merged", "--key", KEY, "--workers", 1)
    assert "was adopted" in result.stderr


def test_adoption_moves_no_shard_of_pinned_urls(cluster, storage):
    """The late output has lost its night, so the adoption makes it a partition's first output."""
    for index, name in enumerate([f"{FIRST}-late-1", SECOND]):
        publish_records(cluster, make_records(2000, parcel_count=50 + 900 * index, seed=2 * index),
                        directory=f"scans/{name[:10]}", output=f"sorted/{name}")

    def list_pinned_urls(*arguments):
        return cluster.run_command("read", *arguments, "--list-outputs").stdout.decode().split()

    def read_shards(urls):
        return [cluster.run_command("read", *urls, "--shard", f"{index}/4").stdout
                for index in range(4)]

    urls = list_pinned_urls(storage.get_url("sorted/*"))
    shards = read_shards(urls)
    cluster.run_command("dataset", "init", storage.get_url("sorted"))
    assert read_shards(urls) == read_shards(list_pinned_urls(*urls)) == shards
    assert read_shards(list_pinned_urls(storage.get_url("sorted"))) != shards


def test_ranges_lists_the_files_of_one_version(history, cluster, storage):
    corrected_parts = history.correct_file()
    for options, names, parts in [
            ([], [f"{FIRST}-revision-1", SECOND], corrected_parts),
            (["--partition", FIRST, "--as-of", history.version], [FIRST, f"{FIRST}-late-1"],
             history.parts[:3])]:
        report = json.loads(cluster.run_command("ranges", history.dataset.url, *options,
                                                "--json").stdout)
        assert [output["url"] for output in report["outputs"]] == list(map(history.get_url, names))
        assert report["record_count"] == sum(map(len, parts)) == sum(
            entry["record_count"] for entry in report["ranges"])
        table = cluster.run_command("ranges", history.dataset.url, *options).stdout.decode()
        assert all(entry["url"] in table for entry in report["ranges"])
    report = json.loads(cluster.run_command("ranges", history.get_url(FIRST), "--json").stdout)
    assert report["job_id"] and "-revision-1/" in report["ranges"][0]["url"]
