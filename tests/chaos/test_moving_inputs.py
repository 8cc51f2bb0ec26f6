"""Seeded sequences in which depots move, copy, rename, correct, compress and archive their files.

The oracle knows each file by its depot, night and name, and has no notion of a URL. The operator
declares only what has happened, and usually only after a sync has asked for it.
"""

import itertools
import random

import pytest

from support.datasets import Dataset, make_scans
from support.nights import DAYS
from support.pending_files import get_steps, run_step, withdraw_original
from support.records import RECORD_SIZE

NIGHTS = DAYS[:2]
NAMES = ("a", "b", "c")
EXTENSIONS = (".dat", ".dat.gz", ".dat.zst")
MIN_ROUND_COUNT = 12


class Oracle:
    """Contents are indexes. A file's key is (depot index, night, name)."""

    def __init__(self):
        self.last_contents = {}
        self.live_contents = set()
        self.withdrawn_contents = set()

    def observe_files(self, contents_by_key):
        present_contents = set(contents_by_key.values())
        corrected_contents = {self.last_contents.get(key) for key in contents_by_key}
        self.live_contents -= corrected_contents
        self.live_contents |= present_contents - self.withdrawn_contents
        self.last_contents.update(contents_by_key)

    def withdraw_content(self, content):
        self.live_contents.discard(content)
        self.withdrawn_contents.add(content)


class Sequence:
    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.random = random.Random(seed)
        self.oracle = Oracle()
        self.directory_indexes = itertools.count()
        self.depots = []  # For each, a Dataset for each of its directories, the present last.
        self.files = {}  # By key: the extension and the content.
        self.parts = []  # By content: its night and its records.
        self.stale_files = []  # Each is a Dataset, a path and a content.
        self.ambiguity_count = 0

    def make_directory(self):
        dataset = Dataset(self.cluster, "--changed-files", "replace", "--duplicate-files", "skip",
                          input_directory=f"input-{next(self.directory_indexes)}")
        dataset.storage.write_file(dataset.get_file_path(".keep"), b"")
        return dataset

    def get_path(self, key):
        return f"{key[1]}/{key[2]}{self.files[key][0]}"

    def remove_file(self, key):
        self.depots[key[0]][-1].delete_file(self.get_path(key))
        return self.files.pop(key)[1]

    def write_file(self, key, content=None, extension=None):
        if content is None:
            content = len(self.parts)
            self.parts.append((key[1], make_scans(40)))
        if key in self.files:
            extension = extension or self.files[key][0]
            self.remove_file(key)
        self.files[key] = (extension or self.random.choice(EXTENSIONS), content)
        self.depots[key[0]][-1].deliver_file(self.get_path(key), self.parts[content][1])

    def choose_key(self, night=None):
        return (self.random.randrange(len(self.depots)), night or self.random.choice(NIGHTS),
                self.random.choice(NAMES))

    def add_depot(self):
        self.depots.append([self.make_directory()])
        for night in NIGHTS:
            self.write_file((len(self.depots) - 1, night, self.random.choice(NAMES)))

    def move_depot(self, depot_index, is_copied):
        directories = self.depots[depot_index]
        directories.append(self.make_directory())
        for key, (_, content) in self.files.items():
            if key[0] != depot_index:
                continue
            directories[-1].deliver_file(self.get_path(key), self.parts[content][1])
            if is_copied:
                self.stale_files.append((directories[-2], self.get_path(key), content))
            else:
                directories[-2].delete_file(self.get_path(key))

    def change_input(self, step):
        key = self.random.choice(sorted(self.files)) if self.files else None
        if step == "deliver" or key is None:
            self.write_file(self.choose_key())
        elif step == "correct":
            self.write_file(key, extension=self.random.choice([None, *EXTENSIONS]))
        elif step == "recompress":
            self.write_file(key, self.files[key][1], self.random.choice(EXTENSIONS))
        elif step == "duplicate":
            self.write_file(self.choose_key(key[1]), self.files[key][1])
        elif step == "rename":
            self.write_file((key[0], key[1], self.random.choice(NAMES)), self.remove_file(key))
        elif step == "archive":
            for other in [other for other in self.files if other[:2] == key[:2]]:
                self.remove_file(other)
            for dataset in self.depots[key[0]]:
                for path in dataset.storage.list_files(dataset.get_file_path(key[1])):
                    dataset.storage.delete_file(path)
            self.stale_files = [(dataset, path, content)
                                for dataset, path, content in self.stale_files
                                if dataset not in self.depots[key[0]] or key[1] not in path]
        elif step == "add_depot" and len(self.depots) < 3:
            self.add_depot()
        elif step == "touch_stale" and self.stale_files:
            dataset, path, content = self.random.choice(self.stale_files)
            dataset.deliver_file(path, self.parts[content][1])

    def declare_facts(self):
        for directories in self.depots:
            for former in directories[:-1]:
                result = former.declare_move(directories[-1], expected_status=None)
                assert result.returncode == 0 or "has no input there" in result.stderr
        for left, right in itertools.combinations(self.depots, 2):
            left[-1].declare_separation(right[-1])

    def restore_archived_files(self):
        """A rebuild needs the other files of its night. They return under unused names."""
        present_contents = {content for _, content in self.files.values()}
        for content in sorted(self.oracle.live_contents - present_contents):
            self.write_file((0, self.parts[content][0], f"restored-{content}"), content)

    def run_sync(self):
        directories = [dataset for depot in self.depots for dataset in depot
                       if dataset is depot[-1] or self.random.random() < 0.3]
        return directories[0].run_sync(*itertools.chain.from_iterable(
            ("--input", dataset.get_file_url("{partition}")) for dataset in directories[1:]),
            expected_status=None)

    def read_contents(self):
        output = self.depots[0][0].run_read().stdout
        records = [output[offset:offset + RECORD_SIZE]
                   for offset in range(0, len(output), RECORD_SIZE)]
        contents = {content for content, (_, part) in enumerate(self.parts)
                    if part[0].tobytes() in records}
        assert sorted(records) == sorted(
            record.tobytes() for content in contents for record in self.parts[content][1])
        return contents

    def run_first_step(self, old_contents, expected_contents):
        """Runs the step for one waiting file that matches what happened. Returns False if no file
        has a step that takes it."""
        pending_urls = self.depots[0][0].list_pending_urls()
        for key in sorted(self.files):
            dataset, path = self.depots[key[0]][-1], self.get_path(key)
            if dataset.get_file_url(path) in pending_urls and "add" in (
                    steps := get_steps(dataset, path)):
                is_replaced = key in old_contents and old_contents[key] not in expected_contents
                run_step(dataset, path, "replace" if is_replaced and "replace" in steps else "add")
                return True
        return False

    def sync_until_complete(self):
        print("sync")
        old_contents = dict(self.oracle.last_contents)
        earlier_contents = set(self.oracle.live_contents)
        self.oracle.observe_files({key: content for key, (_, content) in self.files.items()})
        expected_contents = set(self.oracle.live_contents)
        remedies = {"ambiguous": self.declare_facts, "sorted again": self.restore_archived_files}
        while (result := self.run_sync()).returncode != 0:
            print(result.stderr)
            assert result.returncode in (2, 4)
            assert (earlier_contents & expected_contents <= self.read_contents()
                    <= earlier_contents | expected_contents)
            cause = next((cause for cause in remedies if cause in result.stderr), None)
            if not cause:
                assert self.run_first_step(old_contents, expected_contents), "no remedy is left"
                continue
            self.ambiguity_count += cause == "ambiguous"
            remedies.pop(cause)()
        self.oracle.observe_files({key: content for key, (_, content) in self.files.items()})
        assert self.read_contents() == expected_contents, self.depots[0][0].run_command(
            "files").stdout.decode()

    def withdraw_file(self):
        self.restore_archived_files()
        self.sync_until_complete()
        key = self.random.choice(sorted(self.files))
        withdraw_original(self.depots[key[0]][-1], self.get_path(key))
        self.oracle.withdraw_content(self.files[key][1])
        assert self.read_contents() == self.oracle.live_contents

    def run_round(self):
        if self.random.random() < 0.4:
            move = self.random.randrange(len(self.depots)), self.random.random() < 0.5
            print("move", move)
            self.move_depot(*move)
            if self.random.random() < 0.2:
                self.declare_facts()
        for step in self.random.choices(
                ["deliver", "correct", "recompress", "duplicate", "rename", "archive", "add_depot",
                 "touch_stale"], [3, 4, 2, 2, 2, 1, 1, 1], k=self.random.randrange(4)):
            self.change_input(step)
            print(step, self.files)
        self.sync_until_complete()
        if self.files and self.random.random() < 0.15:
            self.withdraw_file()


@pytest.mark.all_storages
@pytest.mark.parametrize("seed", [0, 1, 2, 3, 301])
def test_each_complete_sync_has_exactly_the_present_records(cluster, seed):
    cluster.start(1)
    sequence = Sequence(cluster, seed)
    for _ in range(1 + seed % 2):
        sequence.add_depot()
    sequence.sync_until_complete()
    for round_count in range(1, 10 * MIN_ROUND_COUNT):
        sequence.run_round()
        if round_count >= MIN_ROUND_COUNT and sequence.ambiguity_count > 0:
            break
    assert sequence.ambiguity_count > 0
