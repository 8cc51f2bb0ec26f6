"""Which errors of durable storage fail a job at once, and which it outlasts."""

import itertools
import re
import threading
import time

import pytest

from support.checker import check_no_output, check_output
from support.credential_service import issue_credentials, revoke_credentials
from support.inputs import InputTree
from support.process import wait_until
from support.records import create_job, make_records
from support.s3_proxy import Reply, insert_s3_proxy, make_error_action

on_s3 = pytest.mark.parametrize("storage", ["s3"], indirect=True)


@pytest.fixture
def proxy(cluster, minio_server):
    return insert_s3_proxy(cluster, minio_server)


@pytest.fixture
def job(storage):
    return create_job(storage, make_records(1000), "--ranges", 1)


@on_s3
def test_full_volume_of_the_store_fails_the_job_without_retries(cluster, proxy, job):
    reply = Reply(500, b"<Error><Code>InternalError</Code><Message>We encountered an internal "
                       b"error, please try again.: cause(write /data/.minio.sys/tmp/1/part.1: "
                       b"no space left on device)</Message></Error>")
    proxy.add_rule(r"^PUT \S*/part-", itertools.repeat(lambda request: request.send_reply(reply)))
    cluster.start(1)
    error = cluster.run_job(job, expected_status=1)["error"]
    assert "no space left on device" in error["message"]
    assert "retrying S3 request" not in cluster.read_logs()
    check_no_output(job)


@on_s3
def test_job_waits_for_a_new_token_in_the_credentials_file(cluster, minio_server, proxy, job):
    def write_credentials():
        credentials = issue_credentials(minio_server)
        path.write_text("[default]\naws_access_key_id={}\naws_secret_access_key={}\n"
                        "aws_session_token={}\n".format(*credentials.values()))
        return credentials

    cluster.start_coordinator()
    path = cluster.directory / "credentials"
    cluster.environment = {**cluster.environment, "AWS_SHARED_CREDENTIALS_FILE": str(path),
                           "AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": ""}
    revoke_credentials(proxy, write_credentials())
    cluster.start(1)
    job_id = cluster.submit_job(job)
    cluster.wait_for_status(
        job_id, lambda status: "InvalidAccessKeyId" in (status["blocked_reason"] or ""))
    write_credentials()
    cluster.wait_for_job(job_id)
    check_output(job)


@pytest.mark.parametrize("point", ["input.read", "output.write", "output.fsync", "publish.link"])
def test_job_outlasts_io_errors_of_a_shared_mount(cluster, storage, point):
    job = create_job(storage, make_records(1000), "--ranges", 1, file_count=1)
    error_count = 5  # More than the attempts that a task gets for a permanent error.
    faults = ",".join(f"{point}=eio@1" for _ in range(error_count))
    cluster.start_coordinator(faults=faults if point.startswith("publish") else "")
    cluster.start(1, faults=faults)
    cluster.run_job(job)
    check_output(job)
    assert cluster.count_faults(point) == error_count


def test_verify_has_no_verdict_if_an_outage_hides_the_input_options(cluster, storage):
    job = create_job(storage, make_records(1000), "--exclude", "other.dat")
    storage.write_file("input/other.dat", make_records(10, seed=7).tobytes())
    cluster.start(1)
    cluster.run_job(job)
    arguments = ("verify", storage.get_url("output"), "--input", storage.get_url("input"))
    cluster.run_command(*arguments)
    trace_path = cluster.directory / "logs/system_calls.txt"
    cluster.prefix = ("strace", "--follow-forks", "-o", trace_path, "--trace=openat",
                      f"--trace-path={storage.get_url('output/_inputs.json')}",
                      "--inject=openat:error=EIO:when=1")
    result = cluster.run_command(*arguments, expected_status=3,
                                 environment={"ASAN_OPTIONS": "detect_leaks=0"})
    assert "_inputs.json" in result.stderr and "(INJECTED)" in trace_path.read_text()


def test_attributes_bypass_the_caches_of_a_shared_mount(cluster, job):
    """NFS may remember that the output directory was absent until it asks about its parent."""
    cluster.start(1)
    cluster.run_job(job)
    output_path = cluster.storage.root / "output"
    trace_path = cluster.directory / "logs/system_calls.txt"
    paths = [output_path / "_manifest.json", output_path, output_path.parent]

    def trace_read(*options):
        cluster.prefix = ("strace", "--follow-forks", "-o", trace_path, "--trace=%%stat",
                          *(f"--trace-path={path}" for path in paths),
                          "--inject=newfstatat:error=ENOENT:when=1..2", *options)
        result = cluster.run_command("read", output_path,
                                     environment={"ASAN_OPTIONS": "detect_leaks=0"})
        assert len(result.stdout) == job.records.size
        return re.findall(r'statx\((?:AT_FDCWD, "(.*?)", AT_STATX_FORCE_SYNC)?',
                          trace_path.read_text())

    first = trace_read().index(str(paths[0]))  # The search for a dataset's log precedes it.
    calls = trace_read(f"--inject=statx:error=ENOENT:when={first + 1}..{first + 2}")
    assert len(re.findall(r"statx.*INJECTED", trace_path.read_text())) == 2
    assert calls[first:first + 5] == [str(path) for path in (*paths, *paths[1::-1])]


@on_s3
@pytest.mark.parametrize("pattern", [r"^PUT \S*\.segment", r"^HEAD \S*\.takeover"],
                         ids=["segment", "takeover_request"])
def test_one_stalled_request_does_not_interrupt_the_lease(cluster, storage, proxy, pattern):
    is_released = threading.Event()
    cluster.callback(is_released.set)
    cluster.start_coordinator().wait_for_log("became leader")
    rule = proxy.add_rule(pattern, [lambda request: is_released.wait()])
    wait_until(lambda: rule.match_count, "a request stalls")
    segment_count = len(storage.list_files("state"))
    wait_until(lambda: len(storage.list_files("state")) >= segment_count + 2, "two more segments")
    # Otherwise the lease continues only after the request's timeout, which outlasts a standby's.
    assert "retrying S3 request" not in cluster.read_logs()


@on_s3
def test_interim_replies_are_skipped(cluster, proxy, job):
    def send_interim_reply(request):
        request.wfile.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        request.forward_request()

    rule = proxy.add_rule("", itertools.repeat(send_interim_reply))
    cluster.start(1)
    cluster.run_job(job)
    check_output(job)
    with proxy.lock:
        assert rule.match_count == proxy.request_count


@on_s3
def test_threads_of_a_worker_share_one_rate_limit(cluster, storage, proxy):
    request_times = []

    def throttle_request(request):
        request_times.append(time.monotonic())
        make_error_action(503, "SlowDown")(request)

    job = create_job(storage, make_records(1000), "--ranges", 1, file_count=64)
    cluster.start_coordinator()
    job_id = cluster.submit_job(job)
    proxy.add_rule(r"^GET /[^/]+/input/", itertools.repeat(throttle_request))
    cluster.start(1)
    wait_until(lambda: request_times and time.monotonic() > request_times[0] + 6, "6 s pass")
    proxy.rules.clear()
    # The limit is 2 a second. With only their own backoff, each of 16 threads sends about 1.
    assert sum(2 < seconds - request_times[0] < 6 for seconds in request_times) <= 32
    cluster.wait_for_job(job_id)
    check_output(job)


def test_invalid_retry_period_is_refused(cluster):
    result = cluster.run_command("read", "output", expected_status=2,
                                 environment={"RANGESORT_STORAGE_RETRY_PERIOD": "soon"})
    assert "RANGESORT_STORAGE_RETRY_PERIOD" in result.stderr


# I/O errors of a mount in the coordinator's listings, which a job outlasts.


def start_traced_coordinator(cluster, path, system_call, injection):
    trace_path = cluster.directory / "logs/system_calls.txt"
    coordinator = cluster.start_coordinator(prefix=(
        "strace", "--daemonize", "--follow-forks", "-o", trace_path, f"--trace={system_call}",
        f"--trace-path={path}", f"--inject={system_call}:{injection}"))
    return coordinator, trace_path


@pytest.mark.parametrize("system_call, error", [("statx", "ENOTCONN"), ("openat", "EIO")])
@pytest.mark.parametrize("point", ["coordinator.seal_listing", "coordinator.late_files"])
def test_job_outlasts_an_outage_in_a_listing_of_its_input(cluster, storage, point, system_call,
                                                          error):
    job = create_job(storage, make_records(1000))
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule(point))
    cluster.start(1)
    job_id = cluster.submit_job(job)
    coordinator.wait_for_fault(point)
    coordinator.kill()
    cluster.coordinators.clear()
    traced, trace_path = start_traced_coordinator(cluster, storage.root / "input", system_call,
                                                  f"error={error}")
    wait_until(lambda: trace_path.read_text().count("(INJECTED)") > 1
               or cluster.get_status(job_id)["state"] != "running", "a second error, or the end")
    assert "(INJECTED)" in trace_path.read_text()
    assert cluster.get_status(job_id)["state"] == "running"
    traced.kill()
    coordinator.start()
    assert cluster.wait_for_job(job_id)["input_warning"] is None
    check_output(job)


# An I/O error on one path never selects another input.


def inject_error(cluster, path, system_call, occurrence):
    """Applies to the commands that `cluster` runs from now on. Returns the path of their trace."""
    trace_path = cluster.directory / "trace"
    cluster.prefix = ("strace", "--follow-forks", "-o", trace_path, "--trace-path", path,
                      f"--trace={system_call}",
                      f"--inject={system_call}:error=ESTALE:when={occurrence}")
    return trace_path


@pytest.mark.parametrize("occurrence", [1, 2])
def test_failed_readlink_does_not_disable_an_exclusion(cluster, storage, occurrence):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("scans/a.dat", "scans/test.dat")
    (storage.root / "today").symlink_to("scans")
    options = ["--exclude", tree.get_url("scans/test.dat")]
    trace_path = inject_error(cluster, storage.root / "today", "readlink", occurrence)
    result = tree.submit(tree.create_job(["today"], options=options), expected_status=None)
    assert "INJECTED" in trace_path.read_text()
    assert result.returncode == 3 and "ESTALE" in result.stderr
    cluster.prefix = ()
    tree.sort(["today"], "output", ["scans/a.dat"], options)


def test_merge_is_refused_if_the_staging_directory_of_a_night_is_unreadable(cluster, storage):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("01/a.dat", "02/a.dat")
    tree.sort(["01"], "sorted/01", ["01/a.dat"])
    tree.submit(tree.create_job(["02"], "sorted/02", options=["--prepare"]), expected_status=0)
    [staging_path] = (storage.root / "sorted").glob(".02.*")
    trace_path = inject_error(cluster, staging_path, "statx", "1+")
    result = cluster.run_command("sort", *tree.create_job(["sorted/0*"], "month").get_options(),
                                 "--dry-run", expected_status=None)
    assert "INJECTED" in trace_path.read_text()
    assert result.returncode == 2 and staging_path.name in result.stderr
