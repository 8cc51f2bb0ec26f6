"""The listing of --state with which a leader checks its log before it confirms a submission."""

import socket

import pytest

from support.checker import check_output
from support.records import create_job, make_records
from support.s3_proxy import insert_s3_proxy


def test_broken_link_in_the_state_directory_does_not_block_a_submission(cluster, storage):
    job = create_job(storage, make_records(1000))
    cluster.start(1)
    (storage.root / "state/latest-backup").symlink_to("absent")
    cluster.run_job(job)
    check_output(job)


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_stalled_listing_is_sent_again_while_it_is_pending(cluster, storage, minio_server):
    """Its timeout would outlast the lease."""
    job = create_job(storage, make_records(1000))
    proxy = insert_s3_proxy(cluster, minio_server)
    cluster.start(1)
    stalled_requests, is_first_pending = [], []

    def stall_request(request):
        stalled_requests.append(request)
        request.rfile.read()

    def forward_request(request):
        try:
            stalled_requests[0].connection.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        except OSError as error:
            is_first_pending.append(isinstance(error, BlockingIOError))
        request.forward_request()

    proxy.add_rule(r"^GET \S*list-type=2\S*prefix=state", [stall_request, forward_request])
    cluster.run_job(job)
    assert is_first_pending == [True]
    check_output(job)
