"""Small input files with distinct records, and jobs that must read exactly some of them."""

import json
import os
import re

import numpy as np
import xxhash

from support.checker import check_no_output, check_output, read_manifest
from support.compressors import compress_gzip, compress_zstd
from support.records import RECORD_SIZE, Job, make_records


class InputTree:
    """Writes files to a cluster's storage and remembers their records."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.storage = cluster.storage
        self.records = {}
        self._seed = 0

    def get_url(self, path):
        return self.storage.get_url(path)

    def write_files(self, *paths, record_count=50):
        for path in paths:
            self._seed += 2
            self.write_records(path, make_records(record_count, seed=self._seed))

    def write_records(self, path, records):
        """Compresses a file named *.gz or *.zst."""
        compress = {"gz": compress_gzip, "zst": compress_zstd}.get(path.rpartition(".")[2], bytes)
        self.records[path] = records
        self.storage.write_file(path, compress(records.tobytes()))

    def move_file(self, path, new_path):
        if self.storage.name == "posix":
            os.renames(self.storage.root / path, self.storage.root / new_path)
        else:
            self.storage.write_file(new_path, self.storage.read_file(path))
            self.storage.delete_file(path)
        self.records[new_path] = self.records[path]

    def create_link(self, path, target, link=os.symlink):
        (self.storage.root / path).parent.mkdir(parents=True, exist_ok=True)
        link(self.storage.root / target, self.storage.root / path)

    def create_job(self, inputs, output="output", paths=(), options=()):
        """`paths` are the files whose records the job must sort, in input order."""
        parts = [np.empty((0, RECORD_SIZE), np.uint8), *(self.records[path] for path in paths)]
        return Job(self.storage, np.vstack(parts), tuple(inputs), output, options=tuple(options))

    def submit(self, job, expected_status):
        return self.cluster.run_command("submit", *self.cluster.get_coordinator_option(), "--json",
                                        *job.get_options(), expected_status=expected_status)

    def sort(self, inputs, output, paths, options=()):
        """Checks that the output holds exactly the records of `paths`. Returns the job."""
        job = self.create_job(inputs, output, paths, options)
        self.last_result = self.submit(job, expected_status=0)
        check_output(job, is_cleaned_up=False)
        return job

    def check_refusal(self, inputs, *expected_texts, options=(), output="refused"):
        """Checks that a job is refused before any work, and returns the message."""
        job = self.create_job(inputs, output, options=options)
        message = json.loads(self.submit(job, expected_status=2).stdout)["error"]["message"]
        for text in expected_texts:
            assert text in message
        check_no_output(job)
        return message

    def check_duplicate(self, inputs, *paths, options=(), output="refused"):
        """Checks that the maps find a duplicate, and returns the error's message, which names
        `paths`."""
        job = self.create_job(inputs, output, options=options)
        error = json.loads(self.submit(job, expected_status=1).stdout)["error"]
        assert error["code"] == "input_duplicate"
        for path in paths:
            assert self.get_url(path) in error["message"]
        check_no_output(job)
        return error["message"]


def read_input_list(job):
    return json.loads(job.storage.read_file(f"{job.output}/{read_manifest(job)['input_list']}"))


def convert_input_list_to_release_1_0(job):
    files = [{"url": entry["url"], "size_bytes": entry["size_bytes"],
              "version": entry["version"].partition(":")[0]}
             for entry in read_input_list(job)["files"]]
    job.storage.write_file(f"{job.output}/{read_manifest(job)['input_list']}",
                           json.dumps({"format_version": 1, "files": files}).encode())


def convert_input_list_to_release_1_1(job):
    path = f"{job.output}/{read_manifest(job)['input_list']}"
    content = re.sub(rb',"(sketch|(head|segment|window)_hashes|tail_checksum)":"[^"]*"'
                     rb'|,"window_size_bits":\d+', b"",
                     job.storage.read_file(path))[:-20]
    assert b"sketch" not in content and content.endswith(b'"')
    job.storage.write_file(path, content + xxhash.xxh3_64_hexdigest(content).encode() + b'"\n}\n')
