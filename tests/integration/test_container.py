"""The commands of the Kubernetes manifest work in a root that has only the image's files."""

import shutil
import signal

import yaml

from support.checker import check_output
from support.cluster import BINARY, REPOSITORY
from support.http_api import send_request
from support.namespace import Namespace
from support.process import Process, wait_until
from support.records import create_job, make_random_records


def load_container(name):
    documents = yaml.safe_load_all((REPOSITORY / "deploy/kubernetes.yaml").read_text())
    [container] = [container for document in documents if "template" in document["spec"]
                   for container in document["spec"]["template"]["spec"]["containers"]
                   if container["name"] == name]
    return container


def start_container(cluster, container, options):
    """Starts it on a read-only root. `options` replace the values that depend on the network."""
    root = cluster.directory / container["name"]
    data_path = cluster.storage.get_url("")
    volumes = {"/proc": "/proc", "/dev": "/dev", data_path: data_path}
    for mount in container["volumeMounts"]:
        volumes[mount["mountPath"]] = cluster.directory / f"volume-{mount['name']}"
        volumes[mount["mountPath"]].mkdir(exist_ok=True)
    shutil.copy(cluster.secret_path, cluster.directory / "volume-secret/secret")
    (cluster.directory / "volume-secret/token").write_text("token-of-the-status-page")
    for path in (*volumes, "/usr/bin"):
        (root / path.lstrip("/")).mkdir(parents=True)
    shutil.copy(BINARY, root / "usr/bin/rangesort")
    namespace = cluster.enter_context(Namespace("mount"))
    namespace.run_command("mount", "-o", "bind,ro", root, root)
    for path, source in volumes.items():
        namespace.run_command("mount", "--rbind", source, root / path.lstrip("/"))

    arguments = list(container["args"])
    for name, value in options.items():
        arguments[arguments.index(name) + 1] = value
    environment = {entry["name"]: entry["value"] for entry in container["env"] if "value" in entry}
    process = Process(
        [*namespace.prefix, "unshare", f"--root={root}", "/usr/bin/rangesort", *arguments],
        cluster.directory / "logs" / f"{container['name']}.log",
        {**environment, "PATH": "/usr/bin", "AWS_EC2_METADATA_DISABLED": "true"})
    cluster.callback(process.kill)
    return process.start()


def test_manifest_runs_a_job_and_drains_its_worker(cluster):
    job = create_job(cluster.storage, make_random_records(10_000), key="0:10")
    [address] = cluster.coordinator_addresses
    coordinator, worker = load_container("coordinator"), load_container("worker")
    coordinator_http, worker_http = cluster.reserve_address(), cluster.reserve_address()
    start_container(cluster, coordinator, {"--state": cluster.state_url, "--listen": address,
                                           "--http": coordinator_http})
    process = start_container(cluster, worker, {
        "--name": "pod-1", "--coordinator": address, "--listen": cluster.reserve_address(),
        "--http": worker_http, "--memory": "64MiB"})
    process.wait_for_log("coordinator_connected")
    cluster.run_job(job)
    check_output(job)
    for container, probe, http_address in ((coordinator, "readinessProbe", coordinator_http),
                                           (worker, "livenessProbe", worker_http)):
        request, arguments = container[probe]["httpGet"], container["args"]
        assert arguments[arguments.index("--http") + 1].endswith(f":{request['port']}")
        wait_until(lambda: send_request(http_address, request["path"])[0].status == 200,
                   f"the {probe} passes")
    process.send_signal(signal.SIGTERM)
    assert process.wait_for_exit() == 0
    assert [row["state"] for row in cluster.list_workers()] == ["drained"]
