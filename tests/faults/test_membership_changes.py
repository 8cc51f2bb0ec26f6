"""Workers that restart, differ from those that the plan saw, join late, or all stop at once."""

import collections

import pytest

from support.gated_job import SLOTS_PER_WORKER, GatedJob
from support.hosts import MAIN_HOST_IP, make_host_name_prefix
from support.namespace import Namespace
from support.process import wait_until
from support.records import create_job, make_random_records, make_records
from support.waste import MIN_BUDGET_TASK_COUNT, check_extra_attempts, check_within_budget

MIB = 2**20
# Ten times the longest wait of a job for more workers.
PLANNING_TIMEOUT_SECONDS = 30


def wait_until_all_start(gated, task_kind):
    gated.wait_for_status(lambda _: all(worker.count_faults(f"{task_kind}.start")
                                        for worker in gated.cluster.workers if worker.is_running()))


def check_no_worker_problem(cluster):
    assert [entry["problem"] for entry in cluster.list_workers()
            if entry["state"] == "alive" and entry["problem"]] == []


def test_job_is_planned_while_one_worker_keeps_restarting(cluster):
    gated = GatedJob(cluster)
    gated.gate.open()
    *stable_workers, restarting_worker = gated.add_workers(8)
    process_ids = set()

    def restart_and_get_status():
        restarting_worker.restart()
        cluster.wait_for_workers()
        process_ids.add(restarting_worker.pid)
        if gated.job_id is None:
            gated.submit()
        return cluster.get_status(gated.job_id)

    wait_until(lambda: restart_and_get_status()["phase"] != "plan", "the job is planned",
               PLANNING_TIMEOUT_SECONDS)
    wait_until(lambda: restart_and_get_status()["state"] != "running", "the job ends")
    status = gated.run_to_success(is_cleaned_up=False)
    assert len(process_ids) >= 2
    assert (sum(worker.count_faults("map.start") for worker in stable_workers)
            <= status["maps"]["total"] + MIN_BUDGET_TASK_COUNT)


def test_plan_runs_on_workers_that_return_with_more_memory_and_threads(cluster):
    gated = GatedJob(cluster, "reduce.start", 1)
    old_workers = gated.add_workers(2, memory="64MiB")
    gated.submit()
    wait_until_all_start(gated, "reduce")
    for worker in old_workers:
        worker.kill()
    for worker in old_workers:
        gated.add_workers(1, memory="128MiB", threads=8, scratch_directory=worker.scratch_directory)
    check_no_worker_problem(cluster)
    status = gated.run_to_success()
    # At worst, the worker that returns first reruns the maps of the other.
    check_extra_attempts(status["maps"], old_workers[1].count_faults("map.start"))


def test_workers_of_equal_memory_and_different_thread_counts_all_get_tasks(cluster):
    gated = GatedJob(cluster, "reduce.start", 1)
    for thread_count in (1, 8):
        gated.add_workers(2, memory="128MiB", threads=thread_count)
    gated.submit()
    gated.wait_for_status(lambda status: status["phase"] == "reduce")
    check_no_worker_problem(cluster)
    wait_until_all_start(gated, "reduce")
    check_within_budget(gated.run_to_success())


def test_workers_that_join_after_the_plan_all_get_tasks(cluster):
    # A plan has a map and a range for each 16 MiB, up to 64, however few workers it saw.
    min_task_count, record_size = 10, 512
    records = make_random_records(min_task_count * 16 * MIB // record_size, record_size)
    gated = GatedJob(cluster, "map.start", 1, create_job(cluster.storage, records, key="0:10"))
    gated.add_workers(1, memory="256MiB")
    gated.submit()
    wait_until_all_start(gated, "map")
    status = cluster.get_status(gated.job_id)
    assert min(status["maps"]["total"], status["reduces"]["total"]) >= min_task_count
    gated.add_workers(4, memory="256MiB")
    wait_until_all_start(gated, "map")
    check_within_budget(gated.run_to_success())


def test_status_names_missing_heartbeats_when_all_workers_are_paused(cluster):
    gated = GatedJob(cluster, "reduce.start", 1)
    workers = gated.add_workers(3)
    gated.submit()
    wait_until_all_start(gated, "reduce")
    gated.wait_for_status(lambda status: status["estimated_finish_time"])
    for worker in workers:
        worker.pause()
    status = gated.wait_for_status(lambda status: status["blocked_reason"])
    for worker in workers:
        worker.resume()
    assert "heartbeat" in status["blocked_reason"] and "memory" not in status["blocked_reason"]
    assert status["estimated_finish_time"] is None
    check_within_budget(gated.run_to_success())


# The loss of one of several hosts, each a network namespace with its own host name.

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
