"""What clients are told survives state storage that is slow, unwritable or loses files."""

import itertools
import json
import re
import socket
import threading
import time

import pytest

from support.checker import check_output
from support.delayed_segment import replace_segment_by_delayed_put
from support.gated_job import GatedJob
from support.long_input_list import write_list_of_long_paths
from support.process import TIMEOUT_SECONDS, wait_until
from support.records import KEY, create_job, make_records
from support.s3_proxy import insert_s3_proxy


def start_coordinator(cluster):
    """Returns the coordinator, and an open gate that, once closed, blocks its log."""
    log_gate = cluster.create_gate()
    log_gate.open()
    cluster.reserve_standby_address()
    return cluster.start_coordinator(faults=log_gate.make_rule("create.write")), log_gate


def test_waiting_submit_reports_a_failure_while_the_log_is_unwritable(cluster):
    coordinator, log_gate = start_coordinator(cluster)
    map_gate = cluster.create_gate()
    [worker] = cluster.start(1, faults=f"{map_gate.make_rule('map.start')},scratch.write=eio")
    job = create_job(cluster.storage, make_records(1000))
    submit = cluster.start_process("submit", *cluster.get_coordinator_option(), *job.get_options())
    worker.wait_for_fault("map.start", "block")
    log_gate.close()
    map_gate.open()
    coordinator.wait_for_log("job_failed")
    submit.wait_for_log("the job then fails with .*EIO")
    log_gate.open()
    assert submit.wait_for_exit() == 1


def test_wait_names_the_failure_that_a_leader_cannot_confirm(cluster):
    _, log_gate = start_coordinator(cluster)
    cluster.start(1, faults="output.create=enospc")
    status = cluster.run_job(create_job(cluster.storage, make_records(1000)), expected_status=1)
    log_gate.close()
    result = cluster.run_command("wait", status["job_id"], *cluster.get_coordinator_option(),
                                 "--connect-timeout", "100ms", expected_status=3)
    assert status["error"]["code"] in result.stderr


def test_events_show_no_cancellation_that_a_restart_takes_back(cluster):
    log_gate = cluster.create_gate()
    log_gate.open()
    # With a second address, `cancel` would leave a leader whose log is blocked.
    coordinator = cluster.start_coordinator(faults=log_gate.make_rule("create.write"))
    gated = GatedJob(cluster, job=create_job(cluster.storage, make_records(1000)))
    gated.submit()
    log_gate.close()
    coordinator.wait_for_fault("create.write", "block")
    cancel = cluster.start_process("cancel", gated.job_id, *cluster.get_coordinator_option())
    coordinator.wait_for_log("job_cancelled")
    assert gated.list_events("job_cancelled") == []
    assert cluster.get_status(gated.job_id)["phase"] == "plan"
    cancel.kill()
    coordinator.restart()
    assert cluster.get_status(gated.job_id)["state"] != "cancelled"
    cluster.run_client("cancel", gated.job_id)
    assert len(gated.list_events("job_cancelled")) == 1


# Files of the state log that are deleted under a live leader.


@pytest.mark.all_storages
@pytest.mark.parametrize("segment_number", [1, 2])
def test_job_that_is_accepted_after_a_deletion_of_log_files_survives_a_restart(
        cluster, storage, segment_number):
    job = create_job(storage, make_records(1000))
    leader = cluster.start_coordinator()
    wait_until(lambda: f"state/{3:020}.segment" in storage.list_files("state"),
               "the log has three segments")
    storage.delete_file(f"state/{segment_number:020}.segment")
    job_id = cluster.submit_job(job)
    leader.restart()
    wait_until(lambda: leader.read_log().count("became leader") == 2 or not leader.is_running(),
               "the coordinator leads again, or exits")
    assert "corrupt state log" not in leader.read_log()
    cluster.start(1)
    cluster.wait_for_job(job_id)
    check_output(job)


def test_leader_accepts_no_job_while_all_log_files_are_absent(cluster, storage):
    job = create_job(storage, make_records(1000))
    gate = cluster.create_gate()
    leader = cluster.start_coordinator(faults=gate.make_rule("coordinator.lease"))
    leader.wait_for_fault("coordinator.lease")
    state_path = storage.root / "state"
    moved_path = state_path.rename(storage.root / "moved")
    state_path.mkdir()
    gate.open()
    client = cluster.start_process("submit", *cluster.get_coordinator_option(), "--json",
                                   "--detach", "--connect-timeout", "3m", *job.get_options())
    wait_until(lambda: "the state log is absent" in leader.read_log() or not client.is_running(),
               "the leader reports the absent log, or accepts the job")
    assert list(state_path.iterdir()) == []
    moved_path.rename(state_path)
    assert client.wait_for_exit() == 0
    leader.restart()
    cluster.start(1)
    cluster.wait_for_job(json.loads(client.stdout_path.read_text())["job_id"])
    check_output(job)


# A store that ignores If-None-Match, as MinIO before October 2025 does without read quorum.


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
@pytest.mark.parametrize("is_takeover", [False, True])
def test_delayed_put_of_another_coordinator_loses_no_job(cluster, storage, minio_server,
                                                         is_takeover):
    job = create_job(storage, make_records(1000))
    job_id, log = replace_segment_by_delayed_put(cluster, minio_server, job, is_takeover)
    assert "corrupt state log" not in log
    cluster.start(1)
    cluster.wait_for_job(job_id)
    check_output(job)


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_delayed_takeover_that_replaces_a_submission_loses_no_job(cluster, storage):
    """The takeover runs on a copy of the state, and its segment then replaces the leader's."""
    job = create_job(storage, make_records(1000))
    gate = cluster.create_gate()
    leader = cluster.start_coordinator(faults=gate.make_rule("coordinator.before_log.job"))
    submit = cluster.start_process("submit", *cluster.get_coordinator_option(), "--detach",
                                   *job.get_options())
    leader.wait_for_fault("coordinator.before_log.job")
    earlier_paths = storage.list_files("state")
    for path in earlier_paths:
        storage.write_file(f"other-{path}", storage.read_file(path))
    rival = cluster.start_process("coordinator", "--state", storage.get_url("other-state"),
                                  "--listen", "127.0.0.1:0")
    rival.wait_for_log("became leader")
    rival.kill()
    gate.open()
    assert submit.wait_for_exit() == 0
    leader.kill()
    path, *later_paths = sorted(path for path in storage.list_files("state")
                                if path.endswith(".segment") and path not in earlier_paths)
    assert storage.get_url(job.output).encode() in storage.read_file(path)
    for later_path in later_paths:  # The leader might have died before these.
        storage.delete_file(later_path)
    storage.write_file(path, storage.read_file(f"other-{path}"))
    leader.restart()
    [status] = cluster.run_client("status")["jobs"]
    cluster.start_worker()
    cluster.wait_for_job(status["job_id"])
    check_output(job)


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_leader_whose_put_replaces_its_successors_segment_accepts_no_job(cluster, storage,
                                                                         minio_server):
    """MinIO applies such a PUT when a partition of the leader's host ends."""
    held_paths = []
    has_successor = threading.Event()

    def forward_without_condition(request):
        held_paths.append(re.search(r"state/\d+\.segment", request.path)[0])
        has_successor.wait(TIMEOUT_SECONDS)
        request.close_connection = True
        storage.write_file(held_paths[0], request.body)

    job = create_job(storage, make_records(1000))
    cluster.reserve_standby_address()
    direct_environment = dict(cluster.environment)
    proxy = insert_s3_proxy(cluster, minio_server)
    gate = cluster.create_gate()
    leader = cluster.start_coordinator(faults=gate.make_rule("coordinator.before_log.job"))
    submit = cluster.start_process("submit", "--coordinator", leader.address, "--detach",
                                   *job.get_options())
    leader.wait_for_fault("coordinator.before_log.job")
    proxy.add_rule(r"^PUT \S*\.segment", [forward_without_condition] * 2)
    gate.open()
    wait_until(lambda: held_paths, "the leader sends the submission")
    cluster.environment = direct_environment
    successor = cluster.start_coordinator("--standby")
    successor.wait_for_log("became leader")
    cluster.run_command("status", "--coordinator", successor.address)  # It writes a lease.
    has_successor.set()
    leader.wait_for_log("became standby")
    assert storage.get_url(job.output).encode() in storage.read_file(held_paths[0])
    # The leader may be elected again, and then accept the job.
    is_accepted = submit.wait_for_exit() == 0
    assert len(cluster.run_client("status")["jobs"]) >= is_accepted


# Writes of the state log that take long, or that a pause could interrupt.


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_segment_that_takes_longer_than_the_takeover_timeout_is_written(cluster, minio_server):
    def delay_request(request):
        time.sleep(5)
        request.forward_request()

    list_path = write_list_of_long_paths(cluster, 400)
    proxy = insert_s3_proxy(cluster, minio_server)
    rule = proxy.add_rule(r"(?is)^PUT \S*/state/.*\ncontent-length: \d{7}",
                          itertools.repeat(delay_request))
    cluster.reserve_standby_address()
    cluster.start_coordinator()
    cluster.sync_state_log()
    cluster.start_coordinator("--standby")
    submit = cluster.start_process(
        "submit", *cluster.get_coordinator_option(), "--key", KEY, "--detach",
        "--input-list", list_path, "--output", cluster.storage.get_url("output"))
    wait_until(lambda: not submit.is_running() or cluster.read_logs().count("became leader") > 4,
               "the job is accepted, or the coordinators fence each other")
    assert rule.match_count > 0
    assert not submit.is_running() and submit.wait_for_exit() == 0


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_header_and_body_of_a_segment_are_sent_by_one_system_call(cluster, storage):
    """MinIO locks the key between them, so a pause there would delay a takeover by 30 s."""
    trace_path = cluster.directory / "trace"
    cluster.start_coordinator(prefix=(
        "strace", "--daemonize", "--follow-forks", "--string-limit=4096", "-o", trace_path,
        "--trace=write,sendto,sendmsg"))

    def list_segment_writes():
        lines = trace_path.read_text().splitlines()[:-1]
        return [line for line in lines if '"PUT ' in line and ".segment " in line]

    cluster.sync_state_log()
    assert all("RSLG" in line for line in wait_until(list_segment_writes, "a segment is sent"))


# The listing of --state with which a leader checks its log before it confirms a submission.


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
