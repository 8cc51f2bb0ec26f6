"""The loss of one of several hosts, each a network namespace with its own host name."""

import collections

import pytest

from support.gated_job import SLOTS_PER_WORKER, GatedJob
from support.hosts import MAIN_HOST_IP, make_host_name_prefix
from support.namespace import Namespace
from support.records import create_job, make_records
from support.waste import check_extra_attempts

RANGES_PER_WORKER = 6
RECORDS_PER_WORKER = 80_000


def start_bridge(cluster):
    """Moves `cluster` to a host with a bridge, starts its coordinator, and returns the host."""
    main_host = cluster.enter_context(Namespace("net"))
    main_host.run_command("ip", "link", "add", "bridge0", "up", "type", "bridge")
    main_host.run_command("ip", "address", "add", f"{MAIN_HOST_IP}/24", "dev", "bridge0")
    main_host.run_command("ip", "link", "set", "lo", "up")
    cluster.prefix = main_host.prefix
    cluster.coordinator_addresses = [f"{MAIN_HOST_IP}:7000"]
    cluster.coordinators.append(cluster.start_process(
        "coordinator", "--state", cluster.state_url, "--listen", *cluster.coordinator_addresses))
    return main_host


def start_host(gated, main_host, host_index, worker_count):
    """Returns the workers of a host whose link is named after it."""
    host_name, ip_address = f"host{host_index}", f"192.0.2.{10 + host_index}"
    host = gated.cluster.enter_context(Namespace("net", parent=main_host))
    main_host.run_command("ip", "link", "add", host_name, "up", "master", "bridge0", "type", "veth",
                          "peer", "name", "eth0", "netns", host.pid)
    host.run_command("ip", "address", "add", f"{ip_address}/24", "dev", "eth0")
    for link_name in ("eth0", "lo"):
        host.run_command("ip", "link", "set", link_name, "up")
    return [gated.cluster.start_worker(faults=gated.faults, address=f"{ip_address}:{7001 + index}",
                                       prefix=make_host_name_prefix(host, host_name))
            for index in range(worker_count)]


@pytest.mark.parametrize("host_count, workers_per_host",
                         [(4, 2), pytest.param(10, 20, marks=pytest.mark.large)])
def test_lost_host_costs_only_its_maps_and_the_budget(cluster, host_count, workers_per_host):
    worker_count = host_count * workers_per_host
    job = create_job(cluster.storage, make_records(RECORDS_PER_WORKER * worker_count),
                     "--ranges", RANGES_PER_WORKER * worker_count)
    # Keeps the job from finishing before the loss.
    gated = GatedJob(cluster, first_occurrence=RANGES_PER_WORKER - 1, job=job)
    main_host = start_bridge(cluster)
    hosts = [start_host(gated, main_host, index, workers_per_host) for index in range(host_count)]
    cluster.wait_for_workers()
    gated.submit()
    gated.wait_for_status(lambda status: status["reduces"]["completed"] >= worker_count)
    run_counts = {entry["process_id"]: entry["run_count"] for entry in cluster.list_workers()}
    # On a loaded machine, a host may have got no map.
    lost_run_count, lost_index = max((sum(run_counts[worker.pid] for worker in workers), index)
                                     for index, workers in enumerate(hosts))

    # As in a power loss, no peer sees a connection close.
    main_host.run_command("ip", "link", "set", f"host{lost_index}", "down")
    for worker in hosts[lost_index]:
        worker.destroy()
    at_loss = cluster.get_status(gated.job_id)
    assert at_loss["phase"] == "reduce"
    status = gated.run_to_success(is_cleaned_up=False)

    events = collections.Counter(event["type"] for event in gated.list_events(None))
    print(f"lost_run_count={lost_run_count} reduces_at_loss={at_loss['reduces']['completed']} "
          f"maps={status['maps']} reduces={status['reduces']} workers={status['workers']} "
          f"elapsed_seconds={status['elapsed_seconds']} events={dict(events)}")
    assert status["maps"]["reruns"] > 0
    check_extra_attempts(status["maps"], lost_run_count)
    assert gated.count_starts("map") <= status["maps"]["attempts"]
    assert status["reduces"]["reruns"] == 0
    check_extra_attempts(status["reduces"], SLOTS_PER_WORKER * workers_per_host)
