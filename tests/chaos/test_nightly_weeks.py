"""Seeded weeks of nights through deploy/nightly.sh, with the mistakes of depots and operators.

The oracle knows which records it delivered, and reads the range files without rangesort.
- Always, no record is in two outputs.
- After exit status 0, each file in the window is in one output, in its present version.
- No output has a file that its night excludes. Each night has its own pattern, which matches
  files that the other nights must sort.
- Any other status needs a cause that the manual leaves to the operator.

RANGESORT_NIGHTLY_TEST_SEEDS=FIRST-LAST replaces the seeds.
"""

import collections
import contextlib
import datetime
import itertools
import json
import os
import random

import pytest

from support.nightly import COMPRESSORS_BY_EXTENSION, Nights, run_nightly, split_records
from support.process import wait_until
from support.records import KEY, make_records

WINDOW_DAYS = 3
DAY_COUNT = 14
# Days are indexes into this list. March ends in the second week.
DATES = [str(datetime.date(2027, 3, 24) + datetime.timedelta(day)) for day in range(DAY_COUNT)]
APRIL_FIRST = DATES.index("2027-04-01")
MAX_EVENT_AGE_DAYS = 5
NAME_TAGS = "abc"
INPUT_EVENTS = ["late", "resent", "late_copy", "corrected", "withdrawn", "moved", "bad"]
NIGHT_KINDS = ["plain", "empty", "missed", "failed", "concurrent", "interrupted", "repeated",
               "prepared", "copies"]


def list_cases():
    if seeds := os.environ.get("RANGESORT_NIGHTLY_TEST_SEEDS"):
        first, last = map(int, seeds.split("-"))
        return [(name, seed) for seed in range(first, last + 1) for name in ("posix", "s3")]
    return [("posix", 2), ("posix", 5), ("s3", 3), ("s3", 4)]


def get_day(output_name):
    return DATES.index(output_name[:10])


def list_window_days(day):
    return range(max(day - WINDOW_DAYS, 0), min(day + WINDOW_DAYS + 1, DAY_COUNT))


class Oracle:
    """The depots' files and the outputs' records, by content id. A correction has a new id."""

    def __init__(self, nights):
        self.nights = nights
        self.storage = nights.storage
        self.contents = []
        self.content_ids_by_record = {}
        self.days_by_content_id = collections.defaultdict(set)
        self.files = [{} for _ in DATES]  # The content id of each name.
        self.bad_files = set()
        self.merged_ids = set()
        self._ids_by_manifest = {}

    def create_content(self, record_count=20):
        content_id = len(self.contents)
        self.contents.append(make_records(record_count + content_id % 2,
                                          seed=2 * content_id).tobytes())
        self.content_ids_by_record |= dict.fromkeys(split_records(self.contents[-1]), content_id)
        return content_id

    def write_file(self, day, name, content_id, is_truncated=False):
        content = COMPRESSORS_BY_EXTENSION[name.rpartition(".")[2]](self.contents[content_id])
        self.storage.write_file(f"scans/{DATES[day]}/{name}",
                                content[:-30] if is_truncated else content)
        self.files[day][name] = content_id
        self.days_by_content_id[content_id].add(day)
        (self.bad_files.add if is_truncated else self.bad_files.discard)((day, name))

    def delete_file(self, day, name):
        self.storage.delete_file(f"scans/{DATES[day]}/{name}")
        del self.files[day][name]
        self.bad_files.discard((day, name))

    def read_content_ids(self, directory):
        """Returns the ids in an output, which must hold each of their records once."""
        manifest = self.storage.read_file(f"{directory}/_manifest.json")
        if manifest not in self._ids_by_manifest:
            records = split_records(b"".join(self.storage.read_file(f"{directory}/{entry['path']}")
                                             for entry in json.loads(manifest)["ranges"]))
            ids = {self.content_ids_by_record[record] for record in records}
            assert sorted(records) == sorted(split_records(b"".join(self.contents[i] for i in ids)))
            self._ids_by_manifest[manifest] = ids
        return self._ids_by_manifest[manifest]

    def find_holders(self):
        """Returns the name of the only output that holds each sorted content id."""
        holders = dict.fromkeys(self.merged_ids, "monthly")
        for name in self.nights.list_outputs():
            for content_id in self.read_content_ids(f"sorted/{name}"):
                assert content_id not in holders, f"{name} repeats a file of {holders[content_id]}"
                holders[content_id] = name
        return holders

    def check_complete(self, days):
        holders = self.find_holders()
        for day in days:
            for name, content_id in self.files[day].items():
                assert content_id in holders, f"{DATES[day]}/{name} is in no output"
        for content_id, name in holders.items():
            # A night without any file counts as archived.
            if name != "monthly" and get_day(name) in days and self.files[get_day(name)]:
                assert content_id in self.files[get_day(name)].values(), (
                    f"{name} holds a corrected or withdrawn file")


class Schedule:
    """Plays the depots, the timers and the operator. Only the seed decides what happens."""

    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.random = random.Random(seed)
        # A generator of its own keeps the exclusions independent of the other events.
        self.tag_random = random.Random(f"tags-{seed}")
        self.excluded_tags = [self.tag_random.choice(["", *NAME_TAGS]) for _ in DATES]
        self.input_events = (event for _ in itertools.count()
                             for event in self.random.sample(INPUT_EVENTS, len(INPUT_EVENTS)))
        self.gate = cluster.create_gate()
        self.gate.open()
        cluster.start(2, faults=self.gate.make_rule("reduce.start"))
        self.nights = Nights(cluster, "--duplicate-files", "skip", "--max-bad-files", seed % 2 * 10)
        self.oracle = Oracle(self.nights)
        self.first_open_day = 0  # Earlier nights are merged.
        self.today = 0
        self.changed_days = set()  # The manual says to sort these again.
        self.refused_days = set()  # Have a skipped copy whose holder kept no file.
        self.file_count = 0
        self.counts = collections.Counter()

    def record_event(self, kind, *details):
        self.counts[kind] += 1
        print(f"{DATES[self.today]}: {kind}", *details)

    def list_recent_days(self):
        return range(max(self.today - MAX_EVENT_AGE_DAYS, self.first_open_day), self.today + 1)

    def deliver_file(self, day, content_id=None, extension=None, is_truncated=False):
        self.file_count += 1
        tag = self.tag_random.choice(NAME_TAGS.replace(self.excluded_tags[day], ""))
        name = f"{self.file_count}.{tag}.{extension or self.random.choice(['dat', 'dat.gz'])}"
        content_id = self.oracle.create_content() if content_id is None else content_id
        self.oracle.write_file(day, name, content_id, is_truncated)
        print(f"  wrote {DATES[day]}/{name} content_id={content_id} is_truncated={is_truncated}")

    def get_options(self, day):
        return ("--exclude", f"*.{self.excluded_tags[day]}.*") if self.excluded_tags[day] else ()

    @contextlib.contextmanager
    def add_excluded_files(self, day):
        """The oracle does not know their records, so it refuses an output that has them."""
        outputs = self.nights.list_outputs()
        paths = [f"scans/{DATES[other]}/excluded.{self.excluded_tags[other]}.dat"
                 for other in list_window_days(day)
                 if self.excluded_tags[other] and self.oracle.files[other]
                 and (other == day or DATES[other] in outputs)]
        for index, path in enumerate(paths):
            records = make_records(3, seed=100_001 + 2 * index)
            self.nights.storage.write_file(path, records.tobytes())
        self.counts["excluded"] += len(paths)
        yield
        for path in paths:
            self.nights.storage.delete_file(path)

    def choose_file(self, copy_day=None):
        """Returns a good, unmerged file whose copies all lie within the window of `copy_day`."""
        oracle = self.oracle
        files = [(day, name, content_id) for day in self.list_recent_days()
                 for name, content_id in oracle.files[day].items()
                 if (day, name) not in oracle.bad_files and content_id not in oracle.merged_ids
                 and (copy_day is None or oracle.days_by_content_id[content_id]
                      <= set(list_window_days(copy_day)))]
        return self.random.choice(files) if files else None

    def apply_input_event(self, kind):
        day = self.today if kind == "resent" else self.random.choice(self.list_recent_days())
        is_copied = kind in ("resent", "late_copy", "moved")
        if kind in ("late", "bad"):
            self.deliver_file(day, is_truncated=kind == "bad")
        elif file := self.choose_file(day if is_copied else None):
            source_day, name, content_id = file
            if is_copied:
                self.deliver_file(day, content_id)
            if kind == "corrected":
                self.oracle.write_file(source_day, name, self.oracle.create_content())
            elif kind in ("withdrawn", "moved"):
                self.oracle.delete_file(source_day, name)
            if kind in ("corrected", "withdrawn", "moved"):
                self.changed_days.add(source_day)
            print(f"  from {DATES[source_day]}/{name}")
        else:
            return
        self.record_event(kind)

    def list_covered_days(self, day):
        """Returns the nights for which exit status 0 of a command that starts now stands."""
        outputs = self.nights.list_outputs()
        return [other for other in list_window_days(day) if other <= day or DATES[other] in outputs]

    def list_problem_days(self):
        """Returns the nights that need the operator."""
        oracle = self.oracle
        holders, outputs = oracle.find_holders(), self.nights.list_outputs()
        bad_days = {day for day, _ in oracle.bad_files}
        return sorted(self.changed_days | self.refused_days | bad_days | {
            day for day, files in enumerate(oracle.files) for content_id in files.values()
            if content_id in oracle.merged_ids
            or (content_id not in holders and DATES[day] not in outputs)})

    def check_result(self, day, covered_days, exit_status, messages):
        self.record_event(f"status_{exit_status}", DATES[day], self.nights.list_outputs()[-8:])
        self.oracle.find_holders()
        if exit_status == 0:
            return self.oracle.check_complete(covered_days)
        has_own_problem = (not self.oracle.files[day] or day in self.changed_days
                           or any(bad_day == day for bad_day, _ in self.oracle.bad_files)
                           or self.oracle.merged_ids & set(self.oracle.files[day].values()))
        if has_own_problem:
            assert exit_status in (1, 2, 4), messages
        else:
            assert DATES[day] in self.nights.list_outputs() and exit_status == 4, messages
            assert set(self.list_problem_days()) & set(covered_days), messages

    def run_command(self, day):
        covered_days = self.list_covered_days(day)
        with self.add_excluded_files(day):
            result = self.nights.sort_day(DATES[day], *self.get_options(day),
                                          expected_status=(0, 1, 2, 4))
        self.check_result(day, covered_days, result.returncode, result.stderr)
        return result

    def run_overlapping_commands(self, first_day, second_day, is_interrupted):
        """Starts the second command while a job of the first one is blocked."""
        covered_days = self.list_covered_days(first_day)
        block_count = self.cluster.count_faults("reduce.start", "block")
        self.gate.close()
        first = self.nights.start_day(DATES[first_day], *self.get_options(first_day))
        wait_until(lambda: self.cluster.count_faults("reduce.start", "block") > block_count
                   or not first.is_running(), "the first command is blocked or has ended")
        if first.is_running():
            self.record_event("interrupted" if is_interrupted else "concurrent", DATES[first_day])
            if is_interrupted:
                first.kill()
        second = self.nights.start_day(DATES[second_day], *self.get_options(second_day))
        wait_until(second.read_log, "the second command waits")
        self.gate.open()
        first_status, second_status = first.wait_for_exit(), second.wait_for_exit()
        if first_status == 0:
            self.oracle.check_complete(covered_days)
        self.check_result(second_day, self.list_covered_days(second_day), second_status,
                          second.read_log())
        for command in (first, second):
            command.log_path.unlink()

    def repair_night(self, day, is_repeated=True):
        """Repairs bad files, removes merged copies and deletes stale outputs, as in the manual."""
        oracle = self.oracle
        for name, content_id in list(oracle.files[day].items()):
            if content_id in oracle.merged_ids or day < self.first_open_day:
                oracle.delete_file(day, name)
            elif (day, name) in oracle.bad_files:
                oracle.write_file(day, name, content_id)
        deleted_ids = set()
        if day in self.changed_days:
            self.refused_days.discard(day)
        elif day in self.refused_days:
            self.sort_refused_copies(day)
        if day in self.changed_days:
            self.changed_days.remove(day)
            self.record_event("sorted_again", DATES[day])
            for name in self.nights.list_outputs():
                if get_day(name) == day:
                    deleted_ids |= oracle.read_content_ids(f"sorted/{name}")
                    self.nights.delete_output(name)
        copy_days = {other for other, files in enumerate(oracle.files)
                     if other != day and deleted_ids & set(files.values())}
        if not (is_repeated and oracle.files[day]):
            # A copy is refused while the night that held it has no output.
            self.changed_days |= copy_days
        elif day >= self.first_open_day:
            if not deleted_ids & set(oracle.files[day].values()):
                self.refused_days |= copy_days
            self.run_command(day)

    def sort_refused_copies(self, day):
        """Requires the documented refusal, and applies its remedy without deleting an output."""
        self.refused_days.remove(day)
        self.record_event("refused_copy", DATES[day])
        result = self.nights.sort_day(DATES[day], *self.get_options(day), expected_status=4)
        assert "may already be sorted" in result.stderr
        options = [option.replace("skip", "keep") for option in map(str, self.nights.options)]
        job = self.nights.make_job(DATES[day]).replace(options=(*options, *self.get_options(day)))
        run_nightly(self.cluster, job, expected_status=(0, 4))
        assert set(self.oracle.files[day].values()) <= set(self.oracle.find_holders())

    def complete_all_nights(self):
        """Repairs every night. Each command must then succeed."""
        while days := self.list_problem_days():
            self.repair_night(days[0])
            assert days[0] not in self.list_problem_days(), f"{DATES[days[0]]} stays incomplete"
        unchecked_days = [day for day in range(self.first_open_day, self.today + 1)
                          if self.oracle.files[day]]
        while unchecked_days:
            day = max(day for day in unchecked_days if day <= unchecked_days[0] + WINDOW_DAYS)
            covered_days = self.list_covered_days(day)
            result = self.run_command(day)
            assert result.returncode == 0, result.stderr
            unchecked_days = [day for day in unchecked_days if day not in covered_days]
        self.oracle.check_complete(range(DAY_COUNT))

    def end_month(self):
        """Merges March and deletes its outputs at once. Its input is archived by later repairs."""
        self.complete_all_nights()
        for job in self.cluster.run_client("status")["jobs"]:
            if job["state"] in ("failed", "prepared") and "2027-03-" in job["output"]:
                self.cluster.run_client("cancel", job["job_id"], expected_status=None)
        names = [name for name in self.nights.list_outputs() if get_day(name) < APRIL_FIRST]
        get_url = self.nights.storage.get_url
        self.cluster.run_client("submit", "--input", get_url("sorted/2027-03-*"), "--key", KEY,
                                "--output", get_url("monthly"))
        merged_ids = self.oracle.read_content_ids("monthly")
        assert merged_ids == set().union(*(self.oracle.read_content_ids(f"sorted/{name}")
                                           for name in names))
        for name in names:
            self.nights.delete_output(name)
        self.oracle.merged_ids = merged_ids
        self.first_open_day = APRIL_FIRST
        self.record_event("merged")

    def run_night(self, kind):
        today = self.today
        if kind == "copies" and (file := self.choose_file(today)):
            self.deliver_file(today, file[2])
        elif kind != "empty":
            for _ in range(self.random.randint(1, 2)):
                self.deliver_file(today)
        if kind == "failed":
            # Only a map reads as far as the end of this file.
            self.deliver_file(today, self.oracle.create_content(2000), "dat.gz", is_truncated=True)
        if kind == "prepared":
            self.nights.sort_day(DATES[today], "--prepare", *self.get_options(today))
        # Every month ends with a file that both months have.
        if today == APRIL_FIRST:
            self.deliver_file(today - 1)
            self.deliver_file(today, len(self.oracle.contents) - 1)
            self.run_command(today - 1)
        for event in itertools.islice(self.input_events, self.random.randint(0, 4)):
            if kind != "empty" or event != "resent":
                self.apply_input_event(event)

        other_days = self.list_recent_days()[-WINDOW_DAYS - 1:-1]
        if kind in ("concurrent", "interrupted") and other_days:
            # The file in both nights is the one that an overlap would sort twice.
            days = [today, self.random.choice(other_days)]
            content_id = self.oracle.create_content()
            for day in days:
                self.deliver_file(day, content_id)
            self.random.shuffle(days)
            return self.run_overlapping_commands(*days, is_interrupted=kind == "interrupted")
        self.record_event(kind if kind not in ("concurrent", "interrupted") else "plain")
        if kind != "missed":
            self.run_command(today)
        if kind == "repeated":
            self.run_command(self.random.choice(self.list_recent_days()))

    def run_weeks(self):
        kinds = NIGHT_KINDS + self.random.sample(NIGHT_KINDS, DAY_COUNT - 1 - len(NIGHT_KINDS))
        self.random.shuffle(kinds)
        kinds.insert(0, "plain")
        merge_day = APRIL_FIRST + self.random.randint(0, WINDOW_DAYS)
        for self.today, kind in enumerate(kinds):
            self.run_night(kind)
            for day in self.list_problem_days():
                if self.random.random() < 0.6:
                    self.repair_night(day, is_repeated=self.random.random() < 0.9)
            if self.today == merge_day:
                self.end_month()
        self.complete_all_nights()


@pytest.mark.parametrize("storage, seed", list_cases(), indirect=["storage"])
def test_each_file_of_weeks_of_nights_is_in_one_output(cluster, seed):
    schedule = Schedule(cluster, seed)
    schedule.run_weeks()
    if "RANGESORT_NIGHTLY_TEST_SEEDS" not in os.environ:
        assert not {*INPUT_EVENTS, *NIGHT_KINDS, "sorted_again", "merged", "status_0", "status_2",
                    "status_4", "excluded"} - set(+schedule.counts), "the seed lacks these events"
        assert seed % 2 or schedule.counts["status_1"], "without --max-bad-files, a job fails"
