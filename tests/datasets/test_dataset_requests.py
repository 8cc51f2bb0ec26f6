"""The requests for a dataset do not grow with its ranges, and they still find every damage."""

import itertools
import json
import threading

import numpy as np
import pytest

from support.checker import check_output, read_manifest
from support.datasets import make_scans
from support.nights import DAYS, Nights
from support.process import TIMEOUT_SECONDS, wait_until
from support.records import KEY, Job
from support.s3_proxy import Request, insert_s3_proxy

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)
RANGE_COUNT = 40


@pytest.fixture
def seal_gate(cluster):
    gate = cluster.create_gate()
    gate.open()
    return gate


@pytest.fixture
def proxy(cluster, minio_server, seal_gate):
    """Only the coordinator and the commands use it."""
    direct_url = cluster.environment["AWS_ENDPOINT_URL"]
    proxy = insert_s3_proxy(cluster, minio_server)
    cluster.start_coordinator(faults=seal_gate.make_rule("coordinator.seal_listing"))
    proxy_url = cluster.environment["AWS_ENDPOINT_URL"]
    cluster.environment["AWS_ENDPOINT_URL"] = direct_url
    cluster.start(1)
    cluster.environment["AWS_ENDPOINT_URL"] = proxy_url
    return proxy


def count_requests(proxy, pattern):
    return proxy.add_rule(pattern, itertools.repeat(Request.forward_request))


def require_overlap(proxy, *patterns):
    """Holds the requests of each pattern, hedged ones included, until every pattern has one.
    Returns a function that tells whether that has happened before a timeout."""
    rules, timeouts = [], []
    have_all_arrived = threading.Event()

    def wait_for_others(request):
        if all(rule.match_count > 0 for rule in rules):
            have_all_arrived.set()
        if not have_all_arrived.wait(TIMEOUT_SECONDS / 3):
            timeouts.append(request.path)
            have_all_arrived.set()
        request.forward_request()

    rules += [proxy.add_rule(pattern, itertools.repeat(wait_for_others)) for pattern in patterns]
    return lambda: have_all_arrived.is_set() and not timeouts


def sort_two_nights(cluster, *options):
    nights = Nights(cluster, "--ranges", RANGE_COUNT, *options)
    nights.add_files(*(f"{day}/{name}.dat" for day in DAYS[:2] for name in "ab"))
    nights.run_sync()
    return nights


def make_merge_job(nights, *inputs):
    return Job(nights.storage, np.vstack(list(nights.expected_files.values())), inputs=inputs,
               output="month")


@pytest.mark.parametrize("inputs", [["sorted"], ["sorted/2027-*"],
                                    [f"sorted/{day}" for day in DAYS[:2]]])
def test_merge_requests_no_range(cluster, proxy, inputs):
    job = make_merge_job(sort_two_nights(cluster), *inputs)
    range_requests = count_requests(proxy, r"^(HEAD|GET) \S*/sorted/\S*/part-")
    cluster.run_job(job)
    assert range_requests.match_count == 0
    check_output(job)


def test_sort_by_another_key_reads_no_seek_table_on_the_coordinator(cluster, proxy):
    job = make_merge_job(sort_two_nights(cluster, "--compression", "zstd"), "sorted")
    job = job.replace(key="40:10")
    range_requests = count_requests(proxy, r"^(HEAD|GET) \S*/sorted/\S*/part-")
    cluster.run_job(job)
    assert range_requests.match_count == 0
    check_output(job)


@pytest.mark.parametrize("damage", ["deleted", "cut", "replaced"])
def test_export_of_a_damaged_range_publishes_nothing(cluster, proxy, damage):
    nights = sort_two_nights(cluster)
    listed_range = read_manifest(nights.make_nightly_job(DAYS[1]))["ranges"][7]
    path = f"sorted/{DAYS[1]}/{listed_range['path']}"
    content = nights.storage.read_file(path)
    if damage == "deleted":
        nights.storage.delete_file(path)
    else:
        nights.storage.write_file(path, content[:-100] + bytes(0 if damage == "cut" else 100))
    result = nights.run_command("export", "--output", nights.storage.get_url("month"),
                                *nights.get_cluster_options(), expected_status=None)
    assert result.returncode in (1, 2) and path in result.stderr
    assert "month/_manifest.json" not in nights.storage.list_files("month")


def start_blocked_export(nights, seal_gate):
    """Returns the command's process once its job has listed its input and awaits the seal."""
    cluster = nights.cluster
    earlier_count = cluster.count_faults("coordinator.seal_listing", "block")
    seal_gate.path.touch()
    process = cluster.start_process("dataset", "export", nights.url, *nights.get_cluster_options(),
                                    "--output", nights.storage.get_url("month"))
    wait_until(lambda: cluster.count_faults("coordinator.seal_listing", "block") > earlier_count,
               "the export reaches its seal")
    return process


def test_export_lists_its_input_only_in_its_submission(cluster, proxy, seal_gate):
    nights = sort_two_nights(cluster)
    process = start_blocked_export(nights, seal_gate)
    listings = count_requests(proxy, r"^GET \S*prefix=sorted%2F2027-03-0\d%2F\s")
    seal_gate.open()
    assert (process.wait_for_exit(), listings.match_count) == (0, 0)
    check_output(make_merge_job(nights, "sorted"))


@pytest.mark.parametrize("change", ["vacuum", "deletion", "replacement"])
def test_export_reports_input_that_is_lost_before_its_seal(cluster, proxy, seal_gate, change):
    nights = sort_two_nights(cluster)
    listed_range = read_manifest(nights.make_nightly_job(DAYS[0]))["ranges"][7]
    path = f"sorted/{DAYS[0]}/{listed_range['path']}"
    process = start_blocked_export(nights, seal_gate)
    if change == "vacuum":
        nights.run_command("expire", "--partition", DAYS[0])
        nights.run_command("vacuum", "--retention", "0s")
    elif change == "deletion":
        nights.storage.delete_file(path)
    else:
        nights.storage.write_file(path, nights.storage.read_file(path)[:-100] + bytes(100))
    seal_gate.open()
    assert process.wait_for_exit() == 1
    assert ("has been vacuumed" if change == "vacuum" else path) in process.read_log()
    assert "month/_manifest.json" not in nights.storage.list_files("month")


def test_directories_beside_a_large_output_are_listed_concurrently(cluster, proxy):
    paths = [*(f"in/a/part-{index:05}.dat" for index in range(1001)),
             "in/0.dat", "in/a-1/b/c.dat", "in/b.dat", "in/c/d.dat"]
    for path, record in zip(paths, make_scans(len(paths))):
        cluster.storage.write_file(path, record.tobytes())
    have_listings_overlapped = require_overlap(
        proxy, *(rf"^GET \S*prefix=in%2F{name}%2F\s" for name in ("a", "a-1", "c")))
    result = cluster.run_command(
        "submit", *cluster.get_coordinator_option(), "--dry-run", "--json", "--key", KEY,
        "--input", cluster.storage.get_url("in"), "--output", cluster.storage.get_url("out"))
    assert json.loads(result.stdout)["record_count"] == len(paths)
    assert have_listings_overlapped()


def read_range_samples(nights):
    [path] = [path for path in nights.storage.list_files("sorted") if path.endswith(".ranges")]
    return path, nights.storage.read_file(path)


def test_seal_requests_no_range_of_the_previous_night(cluster, proxy):
    nights = sort_two_nights(cluster)
    nights.add_files(f"{DAYS[2]}/a.dat")
    range_requests = count_requests(proxy, rf"^(HEAD|GET) \S*/({DAYS[0]}|{DAYS[1]})/\S*/part-")
    nights.run_sync("--verify-bytes", 0)
    assert range_requests.match_count == 0
    nights.check_complete()


@pytest.mark.parametrize("compression", ["none", "zstd"])
@pytest.mark.parametrize("is_text", [False, True], ids=["records", "csv"])
def test_reducers_take_the_samples_that_a_read_of_the_ranges_gives(cluster, proxy, is_text,
                                                                   compression):
    nights = Nights(cluster, "--ranges", 3, "--compression", compression)
    arguments = ["id" if is_text and value == KEY else value
                 for value in nights.get_sync_arguments("--verify-bytes", 0)]

    def deliver_night(day):
        if not is_text:
            return nights.deliver_file(f"{day}/a.dat", make_scans(5000))
        lines = (f'{index * 7919 % 1000},"{day}, {index}"\r\n' for index in range(1000))
        nights.storage.write_file(f"scans/{day}/a.csv", ("id,note\r\n" + "".join(lines)).encode())

    deliver_night(DAYS[0])
    cluster.run_command(*arguments)
    path, content = read_range_samples(nights)
    nights.storage.delete_file(path)
    deliver_night(DAYS[1])
    head_requests = count_requests(proxy, rf"^HEAD \S*/{DAYS[0]}/\S*/part-")
    cluster.run_command(*arguments)
    assert (nights.storage.read_file(path), head_requests.match_count) == (content, 0)


def test_command_samples_an_earlier_output_before_the_seal(cluster, proxy, seal_gate):
    nights = Nights(cluster)
    nights.sort_new_files(f"{DAYS[0]}/a.dat")
    path, _ = read_range_samples(nights)
    nights.storage.delete_file(path)
    nights.add_files(f"{DAYS[1]}/a.dat")
    seal_gate.path.touch()
    process = nights.start_sync()
    wait_until(lambda: path in nights.storage.list_files("sorted"), "the samples are stored")
    seal_gate.open()
    assert process.wait_for_exit() == 0
    nights.check_complete()


def test_sync_requests_the_files_of_earlier_nights_together(cluster, proxy):
    nights = sort_two_nights(cluster)
    nights.add_files(f"{DAYS[2]}/a.dat")
    paths = [path for path in nights.storage.list_files("sorted/_dataset/sources")
             if not path.endswith(".urls")]
    assert len(paths) == 6
    have_files_overlapped = require_overlap(proxy, *(rf"^GET \S*/{path}" for path in paths))
    have_listings_overlapped = require_overlap(
        proxy, *(rf"^GET \S*prefix=scans%2F{day}%2F" for day in DAYS[:3]))
    nights.run_sync()
    assert (have_files_overlapped(), have_listings_overlapped()) == (True, True)
    nights.check_complete()


def test_lease_is_deleted_during_the_search_for_further_files(cluster, proxy):
    nights = Nights(cluster)
    nights.add_files(f"{DAYS[0]}/a.dat")
    is_lease_deleted = threading.Event()
    overlaps = []

    def wait_for_lease_deletion(request):
        if f"sorted/{DAYS[0]}/_manifest.json" in nights.storage.list_files("sorted"):
            overlaps.append(is_lease_deleted.wait(TIMEOUT_SECONDS / 3))
        request.forward_request()

    def record_lease_deletion(request):
        is_lease_deleted.set()
        request.forward_request()

    proxy.add_rule(rf"^GET \S*prefix=scans%2F{DAYS[0]}%2F",
                   itertools.repeat(wait_for_lease_deletion))
    proxy.add_rule(r"^DELETE \S*/leases/[0-9a-f]", itertools.repeat(record_lease_deletion))
    nights.run_sync()
    assert set(overlaps) == {True}
    nights.check_complete()


def test_nobody_reads_the_log_from_its_start_after_the_submission(cluster, proxy, seal_gate):
    nights = Nights(cluster)
    nights.add_files(f"{DAYS[0]}/a.dat")
    seal_gate.path.touch()
    process = nights.start_sync()
    cluster.coordinators[0].wait_for_fault("coordinator.seal_listing", "block")
    checkpoint_listings = count_requests(proxy, r"^GET \S*prefix=\S*checkpoints")
    seal_gate.open()
    assert process.wait_for_exit() == 0
    assert checkpoint_listings.match_count == 0
    nights.check_complete()


def test_merge_requests_the_manifests_and_input_lists_of_its_nights_together(cluster, proxy):
    job = make_merge_job(sort_two_nights(cluster), "sorted/2027-*")
    checks = [require_overlap(proxy, *(rf"^GET \S*/{day}/\S*{name}" for day in DAYS[:2]))
              for name in ("_manifest", "_inputs")]
    cluster.run_job(job)
    assert all(has_overlapped() for has_overlapped in checks)


def test_plan_of_a_later_night_is_made_again_after_a_commit(cluster, proxy):
    nights = sort_two_nights(cluster)
    nights.add_files(f"{DAYS[0]}/late.dat", f"{DAYS[2]}/a.dat")
    for day in DAYS[1:3]:
        nights.copy_file(f"{DAYS[0]}/late.dat", f"{day}/copy.dat")
    nights.run_sync()
    nights.check_complete()


def test_damage_that_is_found_beside_a_job_is_recorded_until_its_repair(cluster, proxy):
    nights = sort_two_nights(cluster)
    listed_range = read_manifest(nights.make_nightly_job(DAYS[0]))["ranges"][7]
    path = f"sorted/{DAYS[0]}/{listed_range['path']}"
    content = nights.storage.read_file(path)
    nights.storage.write_file(path, content[:-100] + bytes(100))
    nights.add_files(f"{DAYS[2]}/a.dat")
    assert path in nights.run_sync(expected_status=1).stderr
    assert nights.list_pending_urls() != []
    nights.storage.write_file(path, content)
    nights.run_sync()
    nights.check_complete()
