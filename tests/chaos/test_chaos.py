"""A fixed subset of the chaos runs, and the client load by itself."""

import subprocess
import sys

import pytest

from chaos.checker import count_coverage, find_violations
from chaos.elastic_faults import can_name_hosts
from chaos.history import read_history
from chaos.job_workload import GrowthWorkload, JobWorkload
from chaos.run import record_run
from chaos.workload import run_workload
from support.cluster import BINARY, REPOSITORY


@pytest.mark.all_storages
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_history_under_random_faults_has_no_violation(cluster, seed):
    events = record_run(cluster, seed, duration_seconds=12)
    assert find_violations(events) == {}
    assert any(group == "faults" for group, _ in count_coverage(events))


@pytest.mark.all_storages
def test_csv_history_under_random_faults_has_no_violation(cluster):
    events = record_run(cluster, seed=4, duration_seconds=5, format_name="csv")
    assert find_violations(events) == {}
    assert any(group == "faults" for group, _ in count_coverage(events))


@pytest.mark.all_storages
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_jobs_under_random_faults_keep_every_promise(cluster, seed):
    coverage = run_workload(JobWorkload, cluster, seed, duration_seconds=12, megabytes=10)
    assert any(group == "faults" for group, _ in coverage)


@pytest.mark.skipif(not can_name_hosts(), reason="needs UTS namespaces")
@pytest.mark.parametrize("seed", [1, 9, 10])
def test_job_on_a_growing_cluster_keeps_every_promise(cluster, seed):
    """These seeds have enough runs to spread, and the last has a takeover before that."""
    coverage = run_workload(GrowthWorkload, cluster, seed, duration_seconds=12, megabytes=10)
    assert coverage["checks", "runs_spread"] == 1


@pytest.mark.all_storages
def test_load_needs_only_the_standard_library(cluster):
    cluster.start(2)
    history_path = cluster.directory / "history.jsonl"
    subprocess.run([sys.executable, "-S", "-m", "chaos.load", "--binary", BINARY,
                    *cluster.get_coordinator_option(), "--storage", cluster.storage.get_url("load"),
                    "--duration", "2", "--records", "3000", "--history", history_path],
                   cwd=REPOSITORY / "tests", env=cluster.environment, check=True)
    assert count_coverage(read_history(history_path))["reads", "published"] > 0
