"""A job that stops at a known point, so that a fault does not depend on timing."""

from support.checker import check_no_output, check_output
from support.process import wait_until
from support.records import create_job, make_records

RECORD_COUNT = 240_000
RANGE_COUNT = 24
SLOTS_PER_WORKER = 2
# Makes a worker log each task start: a count that does not rely on the coordinator's counters.
TRACE_RULES = "map.start=sleep:0,reduce.start=sleep:0"


class GatedJob:
    """Runs one job on `cluster`. Each worker blocks at `point`, from its `first_occurrence` on,
    until `gate` opens. By default each worker completes one range first.

    There are more ranges than slots, so that blocked reducers get no backup attempts.
    """

    def __init__(self, cluster, point="reduce.start", first_occurrence=2, job=None):
        self.cluster = cluster
        self.job = job or create_job(cluster.storage, make_records(RECORD_COUNT),
                                     "--ranges", RANGE_COUNT)
        self.job_id = None
        self.gate = cluster.create_gate()
        self._point = point
        self.faults = f"{TRACE_RULES},{self.gate.make_rule(point, first_occurrence)}"

    def add_workers(self, worker_count, *options, faults="", **worker_options):
        return self.cluster.start(worker_count, *options, faults=f"{self.faults},{faults}",
                                  **worker_options)

    def submit(self):
        self.job_id = self.cluster.submit_job(self.job)

    def run_to_gate(self):
        """Submits the job, and returns its status once every slot of every worker is blocked."""
        self.submit()
        self.wait_for_status(lambda _: all(
            worker.count_faults(self._point, "block") >= SLOTS_PER_WORKER
            for worker in self.cluster.workers))
        return self.cluster.get_status(self.job_id)

    def wait_for_status(self, predicate):
        return self.cluster.wait_for_status(self.job_id, predicate)

    def run_to_success(self, **check_options):
        """Opens the gate, checks the output, and returns the final status."""
        status = self._run_to_end(expected_status=0)
        assert status["state"] == "succeeded"
        check_output(self.job, **check_options)
        return status

    def run_to_failure(self):
        """Opens the gate, checks that nothing is published, and returns the job's error."""
        status = self._run_to_end(expected_status=1)
        assert status["state"] == "failed"
        check_no_output(self.job)
        return status["error"]

    def resume_to_success(self):
        """Repeats the submission of a failed job, and checks that the same job succeeds."""
        assert self.cluster.submit_job(self.job) == self.job_id
        return self.run_to_success()

    def count_starts(self, task_kind):
        return self.cluster.count_faults(f"{task_kind}.start", "sleep:0")

    def count_runs(self, workers):
        run_count = sum(self.cluster.get_worker_status(worker)["run_count"] for worker in workers)
        assert run_count > 0
        return run_count

    def list_events(self, event_type):
        return self.cluster.list_events(self.job_id, event_type)

    def wait_for_events(self, event_type):
        return self.cluster.wait_for_events(self.job_id, event_type)

    def check_repeated_work(self, status, map_count=0, reduce_count=0):
        """Checks the number of task starts beyond one for each task."""
        assert status["maps"]["reruns"] == map_count
        assert self.count_starts("map") == status["maps"]["total"] + map_count
        assert status["reduces"]["reruns"] == 0
        assert self.count_starts("reduce") == status["reduces"]["total"] + reduce_count

    def wait_for_empty_scratch(self):
        wait_until(lambda: not any(worker.list_run_files() for worker in self.cluster.workers),
                   "workers delete their runs")

    def _run_to_end(self, expected_status):
        self.gate.open()
        if self.job_id is None:
            self.submit()
        return self.cluster.wait_for_job(self.job_id, expected_status=expected_status)


def run_to_full_output(cluster, job=None, worker_count=1):
    """Starts workers that each write two ranges and then find the output full. Returns the
    GatedJob once it has failed. The gate keeps the failure from aborting one of those ranges."""
    gated_job = GatedJob(cluster, "output.create", 3, job)
    gated_job.add_workers(worker_count, faults="output.create=enospc@3+")
    gated_job.run_to_gate()
    assert gated_job.run_to_failure()["code"] == "output_unwritable"
    assert cluster.get_status(gated_job.job_id)["reduces"]["completed"] == 2 * worker_count
    return gated_job
