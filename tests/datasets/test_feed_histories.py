"""Random histories. Between any two versions, the change feed is exactly their difference, and a
tagged version stays byte-identical."""

import collections
import itertools
import os
import random

import pytest

import rangesort
from support.nights import DAYS, Nights
from support.records import make_records
from support.text_outputs import encode_row, get_header, make_scans
from test_dataset_text import TextDataset

pytestmark = [pytest.mark.usefixtures("storage_environment"),
              pytest.mark.filterwarnings("ignore::rangesort.OutputWarning")]
SEED_COUNT = int(os.environ.get("RANGESORT_FEED_TEST_SEEDS", 6))


class History:
    """Keeps the records that each partition should have in each version."""

    def __init__(self, cluster, format_name, seed):
        self.generator = random.Random(seed)
        self.is_text = format_name != "fixed"
        self.format_name = format_name
        self.correction_method = "rebuild" if seed % 5 == 4 else "retract"
        if not self.is_text:
            cluster.start(1)
        self.dataset = TextDataset(cluster, format_name) if self.is_text else Nights(cluster)
        self.files = {}
        self.live_days = []
        self.new_days = iter(DAYS)
        self.file_numbers = itertools.count()
        self.versions = {}
        self.tagged_contents = {}

    def make_records(self, count):
        if self.is_text:
            return [encode_row(self.format_name, row) for row in make_scans(self.generator, count)]
        return list(map(bytes, make_records(count, 20, seed=self.generator.getrandbits(32))))

    def write_file(self, path, records):
        self.files[path] = records
        self.dataset.storage.write_file(
            self.dataset.get_file_path(path),
            (get_header(self.format_name) if self.is_text else b"") + b"".join(records))

    def add_file(self, day):
        extension = self.format_name if self.is_text else "dat"
        self.write_file(f"{day}/{next(self.file_numbers)}.{extension}", self.make_records(150))

    def choose_file(self):
        return self.generator.choice(sorted(self.files))

    def sync_files(self):
        self.dataset.run_sync("--changed-files", "replace", "--corrections", self.correction_method)

    def adopt_night(self):
        """Its output has no source column."""
        self.live_days.append(day := next(self.new_days))
        for _ in range(3):
            self.add_file(day)
        arguments = self.dataset.get_sync_arguments()[2:]
        arguments[arguments.index("--input") + 1] = self.dataset.get_file_url(day)
        arguments[arguments.index("--output") + 1] += f"/{day}"
        self.dataset.cluster.run_command("submit", *arguments)
        self.dataset.run_command("init")

    def add_night(self):
        self.live_days.append(day := next(self.new_days))
        for _ in range(3):
            self.add_file(day)
        self.sync_files()

    def add_late_file(self):
        self.add_file(self.generator.choice(self.live_days))
        self.sync_files()

    def correct_file(self):
        path = self.choose_file()
        kept_records = self.generator.sample(self.files[path], self.generator.choice([0, 140]))
        self.write_file(path, kept_records + self.make_records(150 - len(kept_records)))
        self.sync_files()

    def withdraw_file(self):
        path = self.choose_file()
        self.dataset.withdraw_file(path)
        self.dataset.delete_file(path)
        del self.files[path]

    def compact_nights(self):
        self.dataset.run_command("compact", "--partition", "*", *self.dataset.get_cluster_options())

    def expire_night(self):
        day = self.live_days.pop(0)
        self.dataset.run_command("expire", "--partition", day)
        self.dataset.archive_input(day)
        self.files = {path: records for path, records in self.files.items() if day not in path}

    def take_step(self, step):
        step()
        version = self.dataset.get_version()
        self.versions[version] = {day: collections.Counter(
            record for path, records in self.files.items() if day in path for record in records)
            for day in self.live_days}
        if not self.tagged_contents or self.generator.random() < 0.4:
            self.dataset.run_command("tag", f"v{version}")
            self.tagged_contents[version] = self.dataset.run_read().stdout

    def check_feed(self, earlier, later):
        before, after = (sum((self.versions[version].get(day, collections.Counter())
                              for day in self.versions[later]), collections.Counter())
                         for version in (earlier, later))
        feed = rangesort.SortedOutput(self.dataset.url, since=earlier, as_of=later)
        shard_count = self.generator.choice([1, 1, 2])
        for changes, expected in (("insert", after - before), ("delete", before - after)):
            assert collections.Counter(
                record for index in range(shard_count) for record in feed.read_records(
                    changes=changes, shard=(index, shard_count))) == expected, (earlier, later)


@pytest.mark.parametrize(("format_name", "seed"), [
    (("fixed", "fixed", "csv", "jsonl")[seed % 4], seed) for seed in range(1, SEED_COUNT + 1)])
def test_feed_is_the_difference_of_any_two_versions(cluster, format_name, seed):
    history = History(cluster, format_name, seed)
    steps = [history.add_late_file, history.correct_file, history.withdraw_file]
    steps += [history.generator.choice(steps),
              history.expire_night if seed % 3 == 0 else history.add_night]
    history.generator.shuffle(steps)
    steps.insert(history.generator.randint(2, len(steps) - 1), history.compact_nights)
    for step in [history.adopt_night if seed % 2 else history.add_night, history.add_night, *steps]:
        history.take_step(step)
    for earlier, later in itertools.combinations(history.versions, 2):
        history.check_feed(earlier, later)

    history.take_step(history.compact_nights)
    history.dataset.run_command("vacuum", "--retention", "0s")
    for version, content in history.tagged_contents.items():
        assert history.dataset.run_read("--as-of", f"v{version}").stdout == content
        history.check_feed(version, max(history.versions))
