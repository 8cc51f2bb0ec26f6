"""Jobs whose input is sorted outputs."""

import numpy as np

from support.checker import read_manifest
from support.outputs import serialize_manifest
from support.records import KEY, Job, create_job, make_records, sort_records


def make_decimal_records(record_count, seed):
    """Returns compressible records whose parcel ids are evenly spaced decimal numbers."""
    records = make_records(record_count, seed=seed)
    records[:, :2] = list(b"1Z")
    records[:, 2:20] = np.random.default_rng(seed).integers(48, 58, (record_count, 18))
    records[:, 40:] = 0
    return records


def remove_samples(job):
    """Leaves the manifest as releases 1.1 to 1.3 wrote it."""
    manifest = read_manifest(job)
    assert [entry.pop("key_samples") for entry in manifest["ranges"]]
    job.storage.write_file(f"{job.output}/_manifest.json", serialize_manifest(manifest))


def sort_parts(cluster, parts, *options, key=KEY, prefix="night"):
    """Sorts each array of `parts` into an output. Returns the jobs."""
    jobs = [create_job(cluster.storage, records, *options, file_count=1, key=key,
                       directory=f"scans/{prefix}-{index:04}", output=f"{prefix}-{index:04}")
            for index, records in enumerate(parts)]
    for job in jobs:
        cluster.run_job(job)
    return jobs


def create_merge(inputs, *options, key=KEY, output="month"):
    """Returns the job that reads `inputs`: outputs of jobs, or pairs of a path and its records."""
    pairs = [(item.output, sort_records(item.records, item.key)) if isinstance(item, Job) else item
             for item in inputs]
    storage = next(item.storage for item in inputs if isinstance(item, Job))
    return Job(storage, np.vstack([records for _, records in pairs]),
               tuple(path for path, _ in pairs), output, key, options)


def get_rebalancing(cluster, status):
    """Returns the values of the job's `rebalanced` event."""
    [event] = cluster.list_events(status["job_id"], "rebalanced")
    return {name: int(value) for name, value in
            (pair.split("=") for pair in event["message"].split() if "=" in pair)}
