"""Host names, resolved in a mount namespace with its own /etc/hosts and /etc/nsswitch.conf."""

import itertools
import socket

import pytest

from support.checker import check_output
from support.namespace import Namespace
from support.records import create_job, make_records
from support.s3_proxy import S3Proxy, make_error_action

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)

FIRST_HOST, SECOND_HOST = "127.0.0.2", "127.0.0.3"


def replace_files(cluster, contents):
    """Replaces files of /etc for the commands of `cluster`."""
    namespace = cluster.enter_context(Namespace("mount"))
    for name, content in contents.items():
        (cluster.directory / name).write_text(content)
        namespace.run_command("mount", "--bind", cluster.directory / name, f"/etc/{name}")
    cluster.prefix = namespace.prefix


def use_named_store(cluster, minio_server, hosts, sources="files"):
    """Gives the endpoint a name with the addresses `hosts`. Returns the proxy at the last one."""
    replace_files(cluster, {"hosts": "".join(f"{host} store.test\n" for host in hosts),
                            "host.conf": "multi on\n", "nsswitch.conf": f"hosts: {sources}\n"})
    proxy = cluster.enter_context(S3Proxy(minio_server.address, (hosts[-1], 0)))
    cluster.environment.update(AWS_ENDPOINT_URL=f"http://store.test:{proxy.server_port}",
                               AWS_ALLOW_HTTP="true")
    return proxy


def sort_on_store(cluster):
    job = create_job(cluster.storage, make_records(1000))
    cluster.run_command("sort", "--workers", 1, "--memory", "96MiB", *job.get_options(),
                        environment={"ASAN_OPTIONS": "detect_leaks=0"})
    check_output(job)


def test_no_name_service_module_is_loaded(cluster, minio_server):
    """A module that was built for another libc crashes the static program."""
    use_named_store(cluster, minio_server, [FIRST_HOST], "myhostname resolve mdns4_minimal files")
    trace_path = cluster.directory / "logs/system_calls.txt"
    cluster.prefix += ("strace", "--follow-forks", "--seccomp-bpf", "--trace=openat", "-o",
                       trace_path)
    sort_on_store(cluster)
    assert "/etc/hosts" in trace_path.read_text()
    assert "libnss_" not in trace_path.read_text()


def test_retry_leaves_an_address_that_returns_errors(cluster, minio_server):
    proxy = use_named_store(cluster, minio_server, [FIRST_HOST, SECOND_HOST])
    failing_proxy = cluster.enter_context(
        S3Proxy(minio_server.address, (FIRST_HOST, proxy.server_port)))
    rule = failing_proxy.add_rule("", itertools.repeat(make_error_action(503, "Unavailable")))
    sort_on_store(cluster)
    assert 0 < rule.match_count < proxy.request_count


def test_address_that_drops_packets_causes_no_failed_request(cluster, minio_server):
    proxy = use_named_store(cluster, minio_server, [FIRST_HOST, SECOND_HOST])
    address = (FIRST_HOST, proxy.server_port)
    # The kernel drops connection requests for a listener whose backlog is full.
    cluster.enter_context(socket.create_server(address, backlog=0))
    with pytest.raises(TimeoutError):
        for _ in range(10):
            cluster.enter_context(socket.create_connection(address, timeout=0.2))
    job = create_job(cluster.storage, make_records(1000))
    cluster.start(1)
    cluster.run_job(job)
    check_output(job)
    assert "retrying S3 request" not in cluster.read_logs()
