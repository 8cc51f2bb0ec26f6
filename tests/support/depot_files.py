"""Input files that arrive, change and vanish."""

import numpy as np

from support.compressors import COMPRESSORS
from support.gated_job import RANGE_COUNT
from support.records import Job, make_records
from support.storage import PosixStorage

FILE_COUNT = 8
# Two such files exceed the largest run of a test's worker, so each has its own map.
RECORDS_PER_FILE = 32_000


class DepotFiles:
    """The files of one night, and the job that sorts those that are there now."""

    def __init__(self, cluster, name, file_count=FILE_COUNT):
        self.cluster = cluster
        self.storage = cluster.storage
        # With more memory, several files would share a map.
        self.storage.worker_memory = PosixStorage.worker_memory
        # With that memory, a range on S3 must be below 1 MB.
        self.range_count = RANGE_COUNT * (3 if self.storage.name == "s3" else 1)
        self.name = name
        self.records = {}
        for index in range(file_count):
            self.write_file(index)

    def get_path(self, index):
        return f"input/{index:02}-{self.name}"

    def get_url(self, index):
        return self.storage.get_url(self.get_path(index))

    def write_file(self, index, records=None):
        self.records[index] = (make_records(RECORDS_PER_FILE, seed=2 * index + 1)
                               if records is None else records)
        self.storage.write_file(self.get_path(index),
                                COMPRESSORS[self.name](self.records[index].tobytes()))

    def append_record(self, index):
        self.write_file(index, np.vstack([self.records[index], make_records(1, seed=999)]))

    def truncate_file(self, index):
        path = self.get_path(index)
        self.storage.write_file(path, self.storage.read_file(path)[:-7])

    def delete_file(self, index):
        self.storage.delete_file(self.get_path(index))
        return self.records.pop(index)

    def rename_file(self, index, new_index):
        self.write_file(new_index, self.delete_file(index))

    def get_job(self, *options, without=()):
        parts = [self.records[index] for index in sorted(self.records) if index not in without]
        return Job(self.storage, np.vstack(parts), options=("--ranges", self.range_count, *options))

    def count_maps(self):
        return self.cluster.count_faults("map.start", "sleep:0")
