"""The rules in deploy/alerts.yml, evaluated by Prometheus's promtool on synthetic series."""

import json
import shutil
import subprocess

import pytest

from support.cluster import REPOSITORY

SCRAPE_COUNT = 30 * 60  # One each minute.


def check_alert(tmp_path, alert_name, series_by_name, expected_firing_by_time):
    assert shutil.which("promtool"), "promtool is not on PATH; ./test.sh installs it"
    test = {
        "interval": "1m",
        "input_series": [{"series": name, "values": values}
                         for name, values in series_by_name.items()],
        "promql_expr_test": [
            {"expr": f'count(ALERTS{{alertname="{alert_name}",alertstate="firing"}})',
             "eval_time": time, "exp_samples": [{"labels": "{}", "value": 1}] if is_firing else []}
            for time, is_firing in expected_firing_by_time.items()]}
    test_path = tmp_path / "test.yml"
    test_path.write_text(json.dumps({"rule_files": [str(REPOSITORY / "deploy/alerts.yml")],
                                     "evaluation_interval": "1m", "tests": [test]}))
    result = subprocess.run(["promtool", "test", "rules", test_path], text=True,
                            capture_output=True)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize("timestamps, expected_firing_by_time", [
    # The first scrape is at 2 h, and no job ever succeeds.
    (f"_x120 0x{SCRAPE_COUNT}", {"27h": False, "29h": True}),
    # A job succeeded at 1 s, before the first scrape.
    (f"_x120 1x{SCRAPE_COUNT}", {"25h": False, "27h": True}),
    # A job succeeds at 10 h.
    (f"_x120 0x480 36000x{SCRAPE_COUNT}", {"29h": False})])
def test_no_recent_success(tmp_path, timestamps, expected_firing_by_time):
    check_alert(tmp_path, "RangesortNoRecentSuccess",
                {'rangesort_build_info{instance="a"}': f"_x120 1x{SCRAPE_COUNT}",
                 'rangesort_last_success_timestamp_seconds{instance="a"}': timestamps},
                expected_firing_by_time)


def test_several_leaders_but_not_a_takeover(tmp_path):
    check_alert(tmp_path, "RangesortSeveralLeaders",
                {'rangesort_leader{instance="a"}': "1 1 1 0 0 1 1 1",
                 'rangesort_leader{instance="b"}': "0 0 1 1 1 1 1 1"},
                {"1m": False, "2m": False, "3m": False, "7m": True})


def test_omitted_file_needs_attention_only_once_the_job_has_ended(tmp_path):
    values_by_metric = {"omitted_files": "1 1 1", "changed_files": "0 0 0",
                        "removed_sources": "0 0 0", "prepared": "1 0 0", "running": "0 1 0"}
    check_alert(tmp_path, "RangesortInputNeedsAttention",
                {f'rangesort_job_{name}{{job_id="a"}}': values
                 for name, values in values_by_metric.items()},
                {"0m": False, "1m": False, "2m": True})


def test_prepared_job_is_reported_only_after_its_night(tmp_path):
    check_alert(tmp_path, "RangesortPreparedJobNotFinished",
                {'rangesort_job_prepared{job_id="a"}': f"1x{SCRAPE_COUNT}"},
                {"25h": False, "27h": True})


def test_refusal_that_is_corrected_at_once_raises_no_alert(tmp_path):
    check_alert(tmp_path, "RangesortSubmissionRefused", {"rangesort_refused_outputs": "1 1 0 1x10"},
                {"1m": False, "9m": True})


def test_partition_is_overdue_although_other_jobs_succeed(tmp_path):
    check_alert(tmp_path, "RangesortPartitionOverdue",
                {'rangesort_dataset_last_partition_timestamp_seconds{dataset="a"}':
                 f"1x{SCRAPE_COUNT}",
                 'rangesort_dataset_expected_interval_seconds{dataset="a"}':
                 f"86400x{SCRAPE_COUNT}",
                 "rangesort_last_success_timestamp_seconds": f"0+60x{SCRAPE_COUNT}"},
                {"25h": False, "27h": True})


@pytest.mark.parametrize("alert_name, metric_name, values", [
    ("RangesortDatasetIncomplete", "incomplete_partitions", "1 1 0 1x10"),
    ("RangesortDatasetUnreadable", "up", "0 0 1 0x10")])
def test_lasting_problem_of_a_dataset_raises_an_alert(tmp_path, alert_name, metric_name, values):
    check_alert(tmp_path, alert_name, {f'rangesort_dataset_{metric_name}{{dataset="a"}}': values},
                {"1m": False, "9m": True})


def test_pending_files_raise_an_alert_after_half_an_hour(tmp_path):
    check_alert(tmp_path, "RangesortFilesPending",
                {'rangesort_dataset_pending_files{dataset="a"}': "1x20 0 1x40"},
                {"20m": False, "45m": False, "55m": True})


def test_dataset_without_a_new_version_is_stale(tmp_path):
    check_alert(tmp_path, "RangesortDatasetStale",
                {'rangesort_dataset_version_timestamp_seconds{dataset="a"}': "1x240 14400x60",
                 'rangesort_dataset_expected_interval_seconds{dataset="a"}': "3600x300"},
                {"170m": False, "190m": True, "250m": False})
