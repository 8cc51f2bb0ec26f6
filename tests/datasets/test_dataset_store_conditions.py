"""No command writes a dataset's log on a store that ignores If-None-Match."""

import itertools
import shutil

import pytest

from support.datasets import REBUILD, Dataset
from support.s3_proxy import Reply, insert_s3_proxy

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)
FIRST, SECOND = "2027-03-01", "2027-03-02"


def check_refusals(dataset, minio_server, commands):
    """Runs each of `commands` on a store that confirms every conditional PUT."""
    def confirm_request(request):
        reply = request.fetch_reply()
        request.send_reply(Reply(200, b"", {"etag": '"new"'}) if reply.status == 412 else reply)

    proxy = insert_s3_proxy(dataset.cluster, minio_server)
    proxy.add_rule(r"^PUT (?s:.*)\nif-none-match: ", itertools.repeat(confirm_request))
    log_directory = f"{dataset.root}/_dataset/log"
    log_paths = dataset.storage.list_files(log_directory)
    for arguments in commands:
        result = dataset.cluster.run_command(*arguments, expected_status=2)
        assert "does not enforce If-None-Match" in result.stderr, arguments
        assert dataset.storage.list_files(log_directory) == log_paths, arguments


def test_no_log_is_created(cluster, minio_server):
    dataset = Dataset(cluster)
    dataset.deliver_file(f"{FIRST}/a.dat")
    check_refusals(dataset, minio_server,
                   [("dataset", "init", dataset.url), dataset.get_sync_arguments()])


def test_no_entry_is_appended(cluster, minio_server):
    dataset = Dataset(cluster, "--max-bad-files", 1, *REBUILD)
    parts = [dataset.deliver_file(f"{day}/a.dat") for day in (FIRST, SECOND)]
    dataset.deliver_file(f"{FIRST}/withdrawn.dat")
    dataset.deliver_file(f"{FIRST}/cut.dat", cut_bytes=1)
    dataset.run_sync(expected_status=4)
    dataset.withdraw_file(f"{FIRST}/withdrawn.dat", expected_status=None)
    dataset.deliver_file(f"{SECOND}/late.dat")
    dataset.start_sync(faults="dataset.after_begin=kill").wait_for_kill("dataset.after_begin")
    # Without this state, the next sync has another cluster id, and must abort the transaction.
    [state_directory] = cluster.directory.glob(".rangesort-sort-*")
    shutil.rmtree(state_directory)
    cluster.environment["RANGESORT_LEASE_TIMEOUT"] = "1ms"
    commands = [
        ("init", "--retention", "1h"),
        ("acknowledge", "--file", dataset.get_file_url(f"{FIRST}/cut.dat")),
        ("restore", "--file", dataset.get_file_url(f"{FIRST}/withdrawn.dat")),
        ("withdraw", "--file", dataset.get_file_url(f"{FIRST}/a.dat")),
        ("expire", "--partition", FIRST),
        ("vacuum", "--retention", "0s"),
        ("abort",)]
    check_refusals(dataset, minio_server,
                   [*(("dataset", name, dataset.url, *options) for name, *options in commands),
                    dataset.get_sync_arguments()])
    dataset.check_records(parts)
