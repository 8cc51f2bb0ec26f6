"""The open part of bug 39: a publication of which neither the log nor the store has a trace."""

import pytest

from support.checker import is_published
from support.commits import submit_with_delayed_manifest
from support.known_bug import expect_bug, mark_known_bug
from support.records import create_job, make_records
from support.s3_proxy import insert_s3_proxy


@mark_known_bug(39)
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_cancellation_after_a_restore_aborts_an_upload_without_marker(cluster, storage,
                                                                      minio_server):
    proxy = insert_s3_proxy(cluster, minio_server)
    job = create_job(storage, make_records(1000))
    coordinator = cluster.start_coordinator()
    job_id = cluster.submit_job(job)
    coordinator.kill()
    backup = {path: storage.read_file(path) for path in storage.list_files("state")}
    _, request = submit_with_delayed_manifest(cluster, proxy, job)
    cluster.workers[0].kill()
    storage.delete_directory("output")
    storage.delete_directory("state")
    for path, content in backup.items():
        storage.write_file(path, content)
    coordinator.start()
    assert cluster.run_client("cancel", job_id)["cleaned_up"]
    request.fetch_reply()
    with expect_bug():
        assert not is_published(job)
