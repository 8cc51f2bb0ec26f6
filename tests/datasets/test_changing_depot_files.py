"""Over nights of files that are copied, renamed, grown, cut, recompressed and deleted, each
record is in the dataset exactly once, or a command names the file. The model is independent
of rangesort, and predicts which."""

import collections
import itertools
import os
import random

import numpy as np
import pytest

import rangesort
from support.datasets import Dataset
from support.inputs import InputTree
from support.pending_files import list_pending_files
from support.records import make_records

SEEDS = [int(seed) for seed in os.environ.get("RANGESORT_NIGHT_SEEDS", "1 2 3").split()]
NIGHT_COUNT = 4
ROUND_COUNT = 6
CONSTANT_RECORD = make_records(1, seed=1)
# Few sizes, so that distinct files have equal ones. Only a file of over 16 records has a sketch.
RECORD_COUNTS = [3, 8, 16, 17, 40, 70]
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
        self.directory = None
        self.present = {}  # The content of each delivery that is there, by path.
        self.sorted_paths = {}  # The path under which each delivery was sorted, by content.

    def start_night(self, night):
        self.directory = f"scans/{night}"
        self.present, self.sorted_paths = {}, {}
        for name in ("ams.dat", "rtm.dat.gz"):  # Every night reuses these names.
            self.deliver_file(f"{self.directory}/{name}")

    def choose_path(self, extension=None):
        if extension is None:
            extension = self.random.choice(["", ".gz", ".zst"])
        subdirectory = self.random.choice(["", "a/", "b/"])
        return f"{self.directory}/{subdirectory}{next(self.numbers)}.dat{extension}"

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
        content = self.delete_file(path)
        self.present[new_path] = content
        self.write_file(new_path, content)

    def delete_file(self, path):
        self.tree.storage.delete_file(path)
        return self.present.pop(path)

    def list_deleted_sizes(self):
        return [len(content) for content in set(self.sorted_paths) - set(self.present.values())]

    def alter_content(self, content, kind):
        if kind == "grown":
            return content + self.make_new_records(self.random.randint(1, 30)).tobytes()
        if kind == "cut":
            return content[:100 * self.random.randrange(2, len(content) // 100)]
        return content

    def add_fault(self):
        """Returns its kind, its file, the path that a refusal names, and whether one is due."""
        kind = self.random.choice(["copied", "grown", "cut", "listing"])
        # Of two late files that overlap, either may be sorted.
        paths = sorted(path for path, content in self.present.items()
                       if content in self.sorted_paths or not self.sorted_paths)
        if kind == "listing" or not paths:
            kind = "listing"
            path = f"{self.directory}/{next(self.numbers)}.tmp"
            if self.tree.storage.name == "posix" and self.random.random() < 0.5:
                path = self.choose_path()
                self.tree.create_link(path, "unmounted/a.dat")
                return kind, path, path, True
            self.write_file(f"{path}/a.dat", self.make_new_records(3).tobytes())
            return kind, f"{path}/a.dat", path, True
        path = self.random.choice(paths)
        content = self.present[path]
        is_sorted = content in self.sorted_paths
        if kind == "copied" or not is_sorted or self.random.random() < 0.5:
            if is_sorted and kind != "copied" and self.random.random() < 0.5:
                self.delete_file(path)  # A rotation.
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


def sync_until_listed(dataset, *options):
    """Repeats a command whose seal could not list the input, and which must therefore fail."""
    while True:
        fault_count, names = dataset.cluster.count_faults(SEAL_LISTING), dataset.list_outputs()
        result = dataset.run_sync(*options, expected_status=None)
        if dataset.cluster.count_faults(SEAL_LISTING) == fault_count:
            return result
        assert result.returncode == 1 and "cannot be listed" in result.stderr
        assert dataset.list_outputs() == names


def run_round(depots, dataset, night, outcomes):
    """Changes some files, and sorts those that the night lacks."""
    generator = depots.random
    for _ in range(generator.randint(0, 3)):
        change = generator.choice([depots.rename_file, depots.recompress_file, depots.delete_file])
        if depots.present:
            change(generator.choice(sorted(depots.present)))
    depots.deliver_file()
    kind, fault_path, named_path, is_refused = depots.add_fault()
    outcomes[kind] += 1
    if is_refused:
        result = sync_until_listed(dataset)
        assert result.returncode in (1, 2, 4), f"{kind}: {fault_path}"
        assert depots.tree.get_url(named_path) in result.stderr
        depots.repair_fault(fault_path)
    result = sync_until_listed(dataset)
    # A new file with the size of a deleted one may be its correction.
    for path, reason in list_pending_files(dataset):
        if reason == "ambiguous":
            assert len(depots.present[f"scans/{path}"]) in depots.list_deleted_sizes()
            url = dataset.get_file_url(path)
            result = sync_until_listed(dataset, "--allow-overlap", url)
    # The absence of a pending file, or of one that a failed job has read, ends no report.
    is_pending = kind in ("grown", "cut") and fault_path not in depots.present
    if is_pending or (kind == "listing" and result.returncode == 4):
        assert result.returncode == 4 and depots.tree.get_url(named_path) in result.stderr
        dataset.run_command("acknowledge", "--file", depots.tree.get_url(fault_path))
    else:
        assert result.returncode == 0, result.stderr
    if not is_refused:
        depots.repair_fault(fault_path)

    outcomes["deleted"] += len(set(depots.sorted_paths) - set(depots.present.values()))
    for path, content in depots.present.items():
        depots.sorted_paths.setdefault(content, path)
    result = dataset.run_read("--partition", night, "--strict")
    assert count_rows([result.stdout]) == count_rows(depots.sorted_paths)


@pytest.mark.all_storages
@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.usefixtures("storage_environment")
def test_each_record_is_sorted_once_or_its_file_is_named(cluster, seed):
    cluster.start_coordinator(faults=make_listing_faults(seed))
    cluster.start(1)
    tree, dataset = InputTree(cluster), Dataset(cluster)
    depots = Depots(tree, seed)
    outcomes = collections.Counter()
    all_contents = []
    for night in map(str, range(NIGHT_COUNT)):
        depots.start_night(night)
        for _ in range(ROUND_COUNT):
            run_round(depots, dataset, night, outcomes)
        all_contents += depots.sorted_paths
    assert len(+outcomes) >= 4 and outcomes["deleted"] > 0
    for point in (SEAL_LISTING, COMMIT_LISTING):
        assert cluster.count_faults(point) == FAILED_LISTING_COUNT

    outputs = [f"sorted/{name}" for name in dataset.list_outputs()]
    tree.submit(tree.create_job(outputs, "month"), expected_status=0)
    for output in ("sorted", "month"):
        records = rangesort.SortedOutput(tree.get_url(output)).read_records()
        assert count_rows(records) == count_rows(all_contents)

    # An independent job sorts an old delivery again.
    depots.directory = "other"
    for kind in ("copied", "grown", "cut"):
        path = depots.choose_path()
        depots.write_file(path, depots.alter_content(depots.random.choice(all_contents), kind))
        tree.sort([path], kind, [path])
        tree.check_refusal(["month", kind], path)
        urls = [tree.get_url("month"), tree.get_url(kind)]
        assert path in cluster.run_command("read", *urls, expected_status=2).stderr
        with pytest.raises(ValueError, match=path):
            rangesort.SortedOutput(dataset.url, tree.get_url(kind))
