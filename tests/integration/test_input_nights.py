"""Over nights of files that are copied, renamed, grown, cut, recompressed and withdrawn, each
record is in the merged outputs exactly once, or a command names the file. The model is independent
of rangesort, and predicts which."""

import collections
import itertools
import json
import os
import random

import numpy as np
import pytest

import rangesort
from support.checker import check_no_output
from support.inputs import InputTree
from support.records import make_records

SEEDS = [int(seed) for seed in os.environ.get("RANGESORT_NIGHT_SEEDS", "1 2 3").split()]
NIGHT_COUNT = 4
ROUND_COUNT = 6
CONSTANT_RECORD = make_records(1, seed=1)
# Few sizes, so that distinct files have equal ones. A head has 16 records.
RECORD_COUNTS = [3, 8, 16, 17, 40]
SEAL_LISTING = "coordinator.seal_listing"
COMMIT_LISTING = "coordinator.late_files"
FAILED_LISTING_COUNT = 3  # Of each of those two kinds.


def count_rows(contents):
    return collections.Counter(content[offset:offset + 100] for content in contents
                               for offset in range(0, len(content), 100))


class Depots:
    """Changes the files of one night's directory. A delivery is a file's original records."""

    def __init__(self, tree, seed):
        self.tree = tree
        self.random = random.Random(seed)
        self.numbers = itertools.count(1)
        self.present = {}  # The content of each delivery that is there, by path.
        self.sorted_paths = {}  # The path under which each delivery was sorted, by content.

    def start_night(self):
        for path in self.present:
            self.tree.storage.delete_file(path)
        self.present, self.sorted_paths = {}, {}
        for name in ("in/ams.dat", "in/rtm.dat.gz"):  # Every night reuses these names.
            self.deliver_file(name)

    def choose_path(self, extension=None):
        if extension is None:
            extension = self.random.choice(["", ".gz", ".zst"])
        return f"in/{self.random.choice(['', 'a/', 'b/'])}{next(self.numbers)}.dat{extension}"

    def make_new_records(self, record_count):
        return make_records(record_count, seed=2 * next(self.numbers) + 1)

    def write_file(self, path, content):
        self.tree.write_records(path, np.frombuffer(content, np.uint8).reshape(-1, 100))

    def deliver_file(self, path=None):
        records = self.make_new_records(self.random.choice(RECORD_COUNTS))
        if self.random.random() < 0.5:
            records[0] = CONSTANT_RECORD
        path = path or self.choose_path()
        self.present[path] = records.tobytes()
        self.write_file(path, self.present[path])

    def rename_file(self, path):
        new_path = self.choose_path(path.partition(".dat")[2])
        self.tree.move_file(path, new_path)
        self.present[new_path] = self.present.pop(path)

    def recompress_file(self, path):
        new_path = path.partition(".dat")[0] + self.random.choice([".dat", ".dat.gz", ".dat.zst"])
        content = self.withdraw_file(path)
        self.present[new_path] = content
        self.write_file(new_path, content)

    def withdraw_file(self, path):
        self.tree.storage.delete_file(path)
        return self.present.pop(path)

    def alter_content(self, content, kind):
        if kind == "grown":
            return content + self.make_new_records(self.random.randint(1, 30)).tobytes()
        if kind == "cut":
            return content[:100 * self.random.randrange(2, len(content) // 100)]
        return content

    def add_fault(self):
        """Returns its kind, its file, the path that a refusal names, and whether one is due."""
        kind = self.random.choice(["copied", "grown", "cut", "listing"])
        if kind == "listing":
            path = f"in/{next(self.numbers)}.tmp"
            if self.tree.storage.name == "posix" and self.random.random() < 0.5:
                path = self.choose_path()
                self.tree.create_link(path, "unmounted/a.dat")
                return kind, path, path, True
            self.write_file(f"{path}/a.dat", self.make_new_records(3).tobytes())
            return kind, f"{path}/a.dat", path, True
        path = self.random.choice(sorted(self.present))
        content = self.present[path]
        is_sorted = content in self.sorted_paths
        if kind == "copied" or not is_sorted or self.random.random() < 0.5:
            if is_sorted and kind != "copied" and self.random.random() < 0.5:
                self.withdraw_file(path)  # A rotation.
            path = self.choose_path()
        self.write_file(path, self.alter_content(content, kind))
        return kind, path, path, kind != "copied" or not is_sorted

    def repair_fault(self, path):
        self.tree.storage.delete_file(path)
        if self.tree.storage.name == "posix" and ".tmp/" in path:
            (self.tree.storage.root / path).parent.rmdir()
        if path in self.present:
            self.write_file(path, self.present[path])


def make_listing_faults(seed):
    generator = random.Random(seed)
    # A rule does not count the listings that an earlier rule has failed.
    indexes = range(NIGHT_COUNT * ROUND_COUNT - FAILED_LISTING_COUNT)
    return ",".join(
        f"{point}=eio@{index + 1}" for point in (SEAL_LISTING, COMMIT_LISTING)
        for index in generator.sample(indexes, FAILED_LISTING_COUNT))


def submit_until_listed(tree, job):
    """Repeats a command whose seal could not list the input, and which must therefore fail."""
    while True:
        fault_count = tree.cluster.count_faults(SEAL_LISTING)
        result = tree.submit(job, expected_status=None)
        if tree.cluster.count_faults(SEAL_LISTING) == fault_count:
            return result
        assert result.returncode == 1 and "cannot be listed" in result.stderr
        check_no_output(job)


def run_round(depots, night, outputs, outcomes):
    """Changes some files, and sorts those that the night's `outputs` lack."""
    tree, generator = depots.tree, depots.random
    for _ in range(generator.randint(0, 3)):
        change = generator.choice([depots.rename_file, depots.recompress_file,
                                   depots.withdraw_file])
        if depots.present:
            change(generator.choice(sorted(depots.present)))
    depots.deliver_file()
    job = tree.create_job(["in"], f"{night}-late-{len(outputs)}" if outputs else night,
                          options=["--exclude-sorted", tree.get_url(night)] if outputs else [])
    kind, fault_path, named_path, is_refused = depots.add_fault()
    outcomes[kind] += 1
    withdrawn_urls = []
    if is_refused:
        result = submit_until_listed(tree, job)
        assert result.returncode in (1, 2), f"{kind}: {fault_path}"
        assert tree.get_url(named_path) in json.loads(result.stdout)["error"]["message"]
        depots.repair_fault(fault_path)
        if kind == "grown" and result.returncode == 1:
            withdrawn_urls.append(tree.get_url(fault_path))  # The job has mapped its new records.
    result = submit_until_listed(tree, job)
    assert result.returncode == 0, result.stderr
    status = json.loads(result.stdout)
    if not is_refused:
        depots.repair_fault(fault_path)
    outputs.append(job.output)

    withdrawn_urls += [tree.get_url(path) for content, path in depots.sorted_paths.items()
                       if content not in depots.present.values()]
    assert sorted(status["removed_sources"]) == sorted(withdrawn_urls)
    outcomes["withdrawn"] += len(withdrawn_urls)
    for path, content in depots.present.items():
        depots.sorted_paths.setdefault(content, path)
    merged_content = tree.cluster.run_command("read", *map(tree.get_url, outputs)).stdout
    assert count_rows([merged_content]) == count_rows(depots.sorted_paths)


@pytest.mark.all_storages
@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.usefixtures("storage_environment")
@pytest.mark.filterwarnings("ignore:.*removed_sources", "ignore:.*late files are unknown")
def test_each_record_is_merged_once_or_its_file_is_named(cluster, seed):
    cluster.start_coordinator(faults=make_listing_faults(seed))
    cluster.start(1)
    tree = InputTree(cluster)
    depots = Depots(tree, seed)
    outcomes = collections.Counter()
    all_outputs, all_contents = [], []
    for night_index in range(NIGHT_COUNT):
        outputs = []
        depots.start_night()
        for _ in range(ROUND_COUNT):
            run_round(depots, f"sorted/{night_index}", outputs, outcomes)
        all_outputs += outputs
        all_contents += depots.sorted_paths
    assert len(+outcomes) >= 4 and outcomes["withdrawn"] > 0
    for point in (SEAL_LISTING, COMMIT_LISTING):
        assert cluster.count_faults(point) == FAILED_LISTING_COUNT

    tree.submit(tree.create_job(all_outputs, "month"), expected_status=0)
    for outputs in (all_outputs, ["month"]):
        records = rangesort.SortedOutput(*map(tree.get_url, outputs)).read_records()
        assert count_rows(records) == count_rows(all_contents)

    # An independent job sorts an old delivery again.
    for kind in ("copied", "grown", "cut"):
        path = depots.choose_path()
        depots.write_file(path, depots.alter_content(depots.random.choice(all_contents), kind))
        tree.sort([path], kind, [path])
        tree.check_refusal(["month", kind], path)
        urls = [*map(tree.get_url, all_outputs), tree.get_url(kind)]
        assert path in cluster.run_command("read", *urls, expected_status=2).stderr
        with pytest.raises(ValueError, match=path):
            rangesort.SortedOutput(*urls)
