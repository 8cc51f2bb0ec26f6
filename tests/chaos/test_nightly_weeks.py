"""Seeded months of one dataset that two clusters write, with the mistakes of depots and operators,
while workers, coordinators and sync clients are killed and paused.

dataset_oracle.py predicts the dataset from the delivered files.
- Every version is whole, in stable order, and differs from the last only by predicted changes.
- After exit status 0, every file is in the dataset in its present version.
- An undisturbed sync has exactly the predicted exit status and pending files. Any other status
  needs a cause: the injected fault, or the other cluster's transaction.
- A reader that runs throughout gets only whole versions.

Odd seeds correct by retraction, and even ones by rebuilding.
RANGESORT_NIGHTLY_TEST_SEEDS=FIRST-LAST replaces the seeds.
"""

import collections
import datetime
import itertools
import os
import random

import pytest

from chaos.dataset_oracle import Contents, ContinuousReader, Model, VersionChecker
from support.cluster import Cluster
from support.datasets import REBUILD, RETRACT, Dataset
from support.pending_files import run_step, withdraw_original
from support.process import wait_until
from support.records import KEY

DAYS = [str(datetime.date(2027, 3, 10) + datetime.timedelta(index)) for index in range(28)]
MAX_DELAY_DAYS = 20
MAX_WHOLE_DAY_COUNT = 14  # The operator archives or expires only older nights.
NAME_TAGS = "ab"
# Some nights have no files. The ledger test covers the report of such dates.
JOB_OPTIONS = ("--duplicate-files", "skip", "--ranges", 2, "--expected-interval", "8784h")
WORKER_POINTS = ["map.start", "reduce.start"]
COORDINATOR_POINTS = ["dataset.before_claim", "dataset.after_claim", "dataset.before_renew",
                      "dataset.after_renew", "publish.start", "publish.done",
                      "dataset.before_commit", "dataset.after_commit"]
CLIENT_POINTS = ["sync.planned", "dataset.after_begin"]
POINTS_BY_VICTIM = {"worker": WORKER_POINTS, "coordinator": WORKER_POINTS + COORDINATOR_POINTS,
                    "client": CLIENT_POINTS * 2 + WORKER_POINTS + COORDINATOR_POINTS}

INPUT_EVENTS = ["late", "resent", "moved", "corrected", "replaced", "reverted", "bad", "repaired"]
OPERATOR_EVENTS = ["withdrawn", "restored", "archived", "deleted", "expired", "vacuumed",
                   "withdrawn_without_neighbour"]
FAULTS = ["worker_killed", "worker_paused", "coordinator_killed", "coordinator_paused",
          "client_killed", "client_paused", "coordinator_aborted"]
NIGHT_KINDS = ["plain", "empty", "missed", "failed", "concurrent", "prepared", "copies",
               "excluding", "publication_aborted", *FAULTS]


def list_cases():
    if seeds := os.environ.get("RANGESORT_NIGHTLY_TEST_SEEDS"):
        first, last = map(int, seeds.split("-"))
        return [(name, seed) for seed in range(first, last + 1) for name in ("posix", "s3")]
    return [("posix", 1), ("posix", 2), ("s3", 3), ("s3", 4)]


class Writer:
    """A cluster whose processes can be blocked at each fault point, and its sync commands."""

    def __init__(self, cluster, correction_option):
        self.cluster = cluster
        self.dataset = Dataset(cluster, *JOB_OPTIONS, *correction_option)
        self.gates = {point: cluster.create_gate() for point in set(POINTS_BY_VICTIM["client"])}
        for gate in self.gates.values():
            gate.open()
        self.coordinator = cluster.start_coordinator(faults=self.make_rules(COORDINATOR_POINTS))
        cluster.start(2, faults=self.make_rules(WORKER_POINTS))

    def make_rules(self, points):
        return ",".join(self.gates[point].make_rule(point) for point in points)

    def start_blocked_sync(self, point, *options):
        """Returns a sync client, and the process that blocks its job at `point`."""
        counts = {process: process.count_faults(point)
                  for process in (self.coordinator, *self.cluster.workers)}
        self.gates[point].close()
        client = self.dataset.start_sync(*options, faults=self.make_rules(CLIENT_POINTS))
        counts[client] = 0

        def find_blocked_process():
            assert client.is_running(), f"no job reached point={point}: {client.read_log()}"
            return next((process for process, count in counts.items()
                         if process.count_faults(point) > count), None)

        return client, wait_until(find_blocked_process, f"a job reaches point={point}")


class Schedule:
    """Plays the depots, the timers and the operator. Only the seed decides what they do."""

    def __init__(self, clusters, seed):
        self.random = random.Random(seed)
        self.has_source_columns = seed % 2 == 1
        self.writers = [Writer(cluster, RETRACT if self.has_source_columns else REBUILD)
                        for cluster in clusters]
        self.dataset = self.writers[0].dataset
        self.contents = Contents()
        self.model = Model()
        self.checker = VersionChecker(self.dataset, self.contents, self.model)
        self.reader = None
        self.today = DAYS[0]
        self.file_numbers = itertools.count()
        self.excluded_tags = collections.defaultdict(str)
        self.earlier_contents = {}  # Of each corrected file.
        self.lost_contents = set()  # Were in an output that was deleted or expired.
        self.pending_files = set()  # After the last undisturbed sync.
        self.counts = collections.Counter()

    def record_event(self, kind, *details):
        self.counts[kind] += 1
        print(f"{self.today}: {kind}", *details)

    def choose_item(self, items):
        items = sorted(items)
        return self.random.choice(items) if items else None

    def list_days(self, min_age=0, max_age=len(DAYS)):
        index = DAYS.index(self.today)
        return DAYS[max(index - max_age, 0):max(index - min_age + 1, 0)]

    def list_open_days(self):
        return [day for day in self.list_days(max_age=MAX_DELAY_DAYS)
                if day not in self.model.expired_partitions]

    # Depots

    def write_file(self, file, content, is_bad=False):
        self.dataset.deliver_file("/".join(file), self.contents.records[content],
                                  cut_bytes=30 if is_bad else 0)
        self.model.files[file] = content
        (self.model.bad_files.add if is_bad else self.model.bad_files.discard)(file)
        print(f"  wrote {'/'.join(file)} content={content} is_bad={is_bad}")
        return file

    def deliver_file(self, day, content=None, is_bad=False, extension=None):
        tag = self.random.choice(NAME_TAGS.replace(self.excluded_tags[day], ""))
        extension = extension or self.random.choice(["dat", "dat.gz", "dat.zst"])
        return self.write_file((day, f"{next(self.file_numbers):03}.{tag}.{extension}"),
                               self.contents.create_content() if content is None else content,
                               is_bad)

    def repair_file(self, file):
        """A cut zstd block has no record that would confirm the repair, so the operator does."""
        url = self.dataset.get_file_url("/".join(file))
        if url.endswith(".zst") and url in self.dataset.list_pending_urls():
            self.dataset.run_command("acknowledge", "--file", url)
        return self.write_file(file, self.model.files[file])

    def delete_file(self, file):
        self.dataset.delete_file("/".join(file))
        del self.model.files[file]
        self.model.bad_files.discard(file)

    def choose_settled_content(self):
        """Returns a live, withdrawn or expired content whose files have no undecided change."""
        model = self.model
        return self.choose_item(
            content for content in model.live | model.withdrawn | model.expired
            if all(model.files.get(file, content) == model.accepted.get(file)
                   for file in model.list_files_of(content)))

    def list_removable_files(self):
        """Returns the files whose records can be retracted. Without source columns, that sorts the
        other files again."""
        model = self.model

        def can_change(day):
            if self.has_source_columns:
                return day not in model.expired_partitions
            return model.can_rebuild(day)

        return [file for file, content in model.files.items()
                if content in model.live and model.is_settled(content)
                and all(can_change(day) for day, _ in model.list_files_of(content))
                and (content not in model.relocated
                     or can_change(self.checker.positions[content][0]))]

    def apply_input_event(self, kind):
        """Returns False if no file is suitable."""
        model = self.model
        day = self.random.choice(self.list_open_days())
        if kind in ("late", "bad"):
            return self.deliver_file(day, is_bad=kind == "bad")
        if kind == "repaired":
            file = self.choose_item(model.bad_files)
            return file and self.repair_file(file)
        if kind == "resent":
            content = self.choose_settled_content()
            return content is not None and self.deliver_file(day, content)
        files = self.list_removable_files()
        if kind == "moved":
            # A file that was last seen changed stays pending after its removal.
            file = self.choose_item(set(files) - self.pending_files)
            if model.list_changed_files() or not file:
                return False
            self.deliver_file(day, model.files[file])
            self.delete_file(file)
            return True
        # A correction that overlaps a file with copies needs their withdrawal, which would leave
        # them in no version.
        single_files = [file for file in files if model.list_files_of(model.files[file]) == [file]]
        if kind == "reverted":
            file = self.choose_item(
                file for file, content in self.earlier_contents.items()
                if file in (*single_files, *model.list_changed_files())
                and model.list_files_of(content) in ([], [file])
                and content not in model.withdrawn)
            content = self.earlier_contents.get(file)
        elif file := self.choose_item(single_files if kind == "corrected" else files):
            content = self.contents.create_content(
                model.files[file] if kind == "corrected" else None,
                len(self.contents.records[model.files[file]]))
        if file:
            self.earlier_contents[file] = model.files[file]
            self.write_file(file, content)
        return file

    # Commands

    def get_sync_options(self, replaces_changed_files=False):
        return ("--through", self.today, "--max-bad-files", 10,
                *(("--changed-files", "replace") if replaces_changed_files else ()))

    def check_success(self):
        """Checks D4 against the input files alone, after exit status 0."""
        model = self.model
        expected = set(model.files.values()) - model.withdrawn - model.expired
        found = self.contents.find_contents(self.dataset.run_read().stdout)
        assert not model.bad_files and expected <= found, (
            f"exit status 0 without contents={expected - found} bad_files={model.bad_files}")

    def run_sync(self, writer=None, replaces_changed_files=False, nightly_options=None):
        """Runs an undisturbed command, and checks all versions since the last such command."""
        model = self.model
        dataset = (writer or self.random.choice(self.writers)).dataset
        pending_files = self.pending_files = model.apply_sync(self.today, replaces_changed_files)
        options = self.get_sync_options(replaces_changed_files)
        expected_status = 4 if pending_files else 0
        if nightly_options is None:
            result = dataset.run_sync(*options, expected_status=expected_status)
        else:
            result = dataset.run_nightly(self.today, *options[2:], *nightly_options,
                                         expected_status=expected_status)
        self.record_event(f"status_{expected_status}", sorted(pending_files))
        self.checker.check_new_versions()
        if expected_status == 0:
            self.check_success()
        pending_urls = sorted(dataset.get_file_url("/".join(file)) for file in pending_files)
        # A night that has no output may be reported as a whole.
        reported_urls = dataset.list_pending_urls()
        sorted_urls = {dataset.get_file_url(day) for day, _ in model.accepted}
        assert not sorted_urls & set(reported_urls)
        assert set(reported_urls) == {
            url.rpartition("/")[0] if url.rpartition("/")[0] in reported_urls else url
            for url in pending_urls}
        assert not pending_urls or any(url in result.stderr for url in pending_urls), result.stderr
        if replaces_changed_files:
            self.run_steps(dataset)

    def run_steps(self, dataset):
        """Takes each correction that has waited. Its old content stays if another file has it."""
        model = self.model
        for file in sorted(set(model.list_changed_files()) & self.pending_files):
            old_content = model.accepted[file]
            is_kept = list(model.accepted.values()).count(old_content) > 1
            if not is_kept and model.is_waiting(file):
                model.withdraw_content(old_content)
            model.accept_file(file)
            run_step(dataset, "/".join(file), "add" if is_kept else "replace")
            self.pending_files.remove(file)
            self.record_event("step", file, is_kept)
            self.checker.check_new_versions()

    def check_disturbed_client(self, client, *fault_statuses):
        """Waits for a sync that ran beside a fault or beside the other cluster."""
        exit_status = client.wait_for_exit()
        self.record_event(f"disturbed_status_{exit_status}")
        has_problem = self.model.bad_files or self.model.list_changed_files()
        assert exit_status in (4 if has_problem else 0, *fault_statuses), client.read_log()
        if exit_status == 0:
            self.check_success()

    def deliver_shared_file(self):
        """Two jobs that overlap in time would sort this file twice."""
        content = self.contents.create_content()
        for day in (self.today, self.random.choice(self.list_open_days())):
            self.deliver_file(day, content)

    def run_concurrent_syncs(self):
        self.deliver_shared_file()
        clients = [writer.dataset.start_sync(*self.get_sync_options()) for writer in self.writers]
        for client in clients:
            self.check_disturbed_client(client, 3, 4)

    def run_sync_with_fault(self, kind):
        """Blocks a job, injects the fault, and lets the other cluster sync meanwhile."""
        writer, other_writer = self.random.sample(self.writers, 2)
        role, action = kind.split("_")
        point = self.random.choice(POINTS_BY_VICTIM[role])
        replaces_changed_files = self.random.random() < 0.5
        options = self.get_sync_options(replaces_changed_files)
        self.deliver_shared_file()
        client, blocked_process = writer.start_blocked_sync(point, *options)
        victim = {"worker": blocked_process, "coordinator": writer.coordinator,
                  "client": client}[role]
        assert victim.is_running()
        if kind == "worker_killed":
            victim.destroy()
        elif action == "killed":
            victim.kill()
        else:
            victim.pause()
        self.record_event(point, kind)
        if action == "aborted":
            self.dataset.run_command("abort", "--partition", "*")
        if replaces_changed_files:
            self.model.apply_sync(self.today, True)
        self.check_disturbed_client(other_writer.dataset.start_sync(*options),
                                    *(() if action == "aborted" else (3, 4)))

        writer.gates[point].open()
        if kind == "worker_paused":
            client.wait_for_exit()
        if kind == "worker_killed":
            victim.start(writer.make_rules(WORKER_POINTS))
        elif kind == "coordinator_killed":
            victim.start(writer.make_rules(COORDINATOR_POINTS))
        elif kind != "client_killed":
            victim.resume()
        if kind != "client_killed":
            self.check_disturbed_client(client, *((1,) if action == "aborted" else ()))
        writer.cluster.wait_for_workers()
        self.run_sync(writer, replaces_changed_files)

    def run_aborted_publication(self):
        """The coordinator has decided to publish, and nothing else takes the output's name."""
        writer = self.random.choice(self.writers)
        point = self.random.choice(["dataset.after_renew", "publish.start"])
        client, _ = writer.start_blocked_sync(point, *self.get_sync_options())
        client.kill()
        names = self.dataset.list_outputs()
        self.dataset.run_command("abort", "--partition", "*")
        writer.gates[point].open()
        wait_until(lambda: all(job["state"] != "running"
                               for job in writer.cluster.run_client("status")["jobs"]),
                   "the aborted job ends")
        assert self.dataset.list_outputs() == names, "an aborted job has published its output"
        self.run_sync()

    def run_failing_sync(self):
        """Only a map reads as far as the end of the bad file."""
        writer = self.random.choice(self.writers)
        # Another bad file could get the night refused before its job.
        for file in sorted(self.model.bad_files):
            if file[0] == self.today:
                self.write_file(file, self.model.files[file])
        content = self.contents.create_content(record_count=2000)
        file = self.deliver_file(self.today, content, is_bad=True, extension="dat.gz")
        result = writer.dataset.run_sync("--partition", self.today, "--max-bad-files", 0,
                                         expected_status=1)
        assert "/".join(file) in result.stderr
        self.write_file(file, content)
        self.run_sync(writer)

    def run_excluding_command(self):
        """The pattern matches files that the other nights must sort. The oracle refuses a version
        with the excluded file, which stays in the input."""
        tag = self.excluded_tags[self.today] = self.random.choice(NAME_TAGS)
        self.dataset.deliver_file(f"{self.today}/excluded.{tag}.dat")
        self.deliver_file(self.today)
        self.write_file((self.list_open_days()[0], f"{next(self.file_numbers):03}.{tag}.dat"),
                        self.contents.create_content())
        self.run_sync(nightly_options=("--exclude", f"*.{tag}.*"))

    # The operator

    def apply_operator_event(self, kind):
        """Follows a sync that has left no changed file. Returns False if nothing is suitable."""
        model = self.model
        dataset = self.random.choice(self.writers).dataset
        if kind == "withdrawn":
            if file := self.choose_item(self.list_removable_files()):
                model.withdraw_content(model.files[file])
                if self.counts["restored"] and self.random.random() < 0.5:
                    self.delete_file(file)
                withdraw_original(dataset, "/".join(file))
                self.checker.check_new_versions()
            return file
        if kind == "restored":
            if file := self.choose_item(
                    file for file, content in model.files.items() if content in model.withdrawn
                    and not {day for day, _ in model.list_files_of(content)}
                    & model.expired_partitions):
                model.restore_content(model.files[file])
                dataset.run_command("restore", "--file", dataset.get_file_url("/".join(file)))
                self.run_sync()
            return file
        if kind == "withdrawn_without_neighbour":
            return self.attempt_withdrawal_without_neighbour(dataset)
        if kind == "vacuumed":
            return self.vacuum_outputs(dataset)
        days = ({day for day, _ in model.files} - {day for day, _ in model.bad_files}
                - model.expired_partitions)
        if kind == "deleted":
            day = self.choose_item(day for day in days if model.can_rebuild(day)
                                   and self.list_held_contents(day))
            return day and self.delete_and_rebuild_night(dataset, day)
        if day := self.choose_item(days & set(self.list_days(min_age=MAX_WHOLE_DAY_COUNT))):
            if kind == "expired":
                self.expire_night(dataset, day)
            if kind == "archived" or self.random.random() < 0.5:
                for file in [file for file in model.files if file[0] == day]:
                    self.delete_file(file)
        return day

    def list_held_contents(self, day):
        return {content for content in self.model.live - self.model.relocated
                if self.checker.positions[content][0] == day}

    def delete_and_rebuild_night(self, dataset, day):
        self.lost_contents |= self.model.contents_by_partition[day]
        with self.reader.allow_failures():
            for name in dataset.list_outputs():
                if name.startswith(day):
                    dataset.delete_output(name)
            assert day in dataset.run_read(expected_status=1).stderr
            dataset.run_sync(*self.get_sync_options(), "--rebuild", day,
                             expected_status=4 if self.model.bad_files else 0)
        self.checker.check_new_versions(has_deleted_output=True)
        return day

    def attempt_withdrawal_without_neighbour(self, dataset):
        """Another file of the same output is absent, and its records must stay."""
        model, positions = self.model, self.checker.positions
        files = [file for file in self.list_removable_files()
                 if model.list_files_of(model.files[file]) == [file]
                 and model.files[file] not in model.relocated]
        pair = self.choose_item(
            pair for pair in itertools.permutations(files, 2)
            if len({positions[model.files[file]][:2] for file in pair}) == 1)
        if pair:
            file, neighbour = pair
            content = model.files[neighbour]
            self.delete_file(neighbour)
            if self.has_source_columns:
                model.withdraw_content(model.files[file])
                dataset.withdraw_file("/".join(file))
                self.checker.check_new_versions()
            else:
                result = dataset.withdraw_file("/".join(file), expected_status=2)
                assert "/".join(neighbour) in result.stderr
            self.write_file(neighbour, content)
            self.run_sync()
        return pair

    def vacuum_outputs(self, dataset):
        """Returns the deleted outputs, which must be exactly those that are not live."""
        live_names = {name for partition in dataset.get_status()["partitions"]
                      for name in partition["outputs"]}
        if deleted_names := set(dataset.list_outputs()) - live_names:
            self.checker.first_retained_version = dataset.get_version()
            with self.reader.allow_failures():
                dataset.run_command("vacuum", "--retention", "0s")
            assert set(dataset.list_outputs()) == live_names
            self.checker.check_new_versions()
        return deleted_names

    def expire_night(self, dataset, day):
        contents = self.checker.read_partition(day, dataset.get_version())
        assert contents - self.model.relocated == self.list_held_contents(day)
        self.lost_contents |= contents
        self.model.expire_partition(day, set(contents))
        dataset.run_command("expire", "--partition", day)
        self.checker.check_new_versions()

    # Months

    def run_night(self, kind, input_events):
        if kind == "copies":
            self.deliver_file(self.today, self.choose_item(
                content for content in self.model.live if self.model.is_settled(content)))
        elif kind not in ("empty", "excluding"):
            for _ in range(self.random.randint(1, 2)):
                self.deliver_file(self.today)
        if kind == "prepared":
            self.random.choice(self.writers).dataset.run_nightly(
                self.today, "--max-bad-files", 10, "--prepare", expected_status=(0, 4))
        if kind not in ("empty", "excluding"):
            self.apply_events(input_events, self.random.randint(0, 3), self.apply_input_event)
        self.record_event(kind)

        if kind in FAULTS:
            self.run_sync_with_fault(kind)
        elif kind == "publication_aborted":
            self.run_aborted_publication()
        elif kind == "failed":
            self.run_failing_sync()
        elif kind == "excluding":
            self.run_excluding_command()
        elif kind != "missed":
            if kind == "concurrent":
                self.run_concurrent_syncs()
            is_nightly = kind != "empty" and self.random.random() < 0.5
            self.run_sync(replaces_changed_files=self.random.random() < 0.5,
                          nightly_options=() if is_nightly else None)

    def apply_events(self, kinds, count, apply_event):
        """Applies up to `count` events, and first those of the rarest kinds."""
        for kind in sorted(self.random.sample(kinds, len(kinds)), key=self.counts.__getitem__):
            if count and (subject := apply_event(kind)):
                self.record_event(kind, subject)
                count -= 1

    def run_month(self):
        kinds = [*NIGHT_KINDS, *self.random.choices(
            ["plain", "concurrent", "coordinator_killed", "client_killed", "coordinator_aborted"],
            k=len(DAYS) - 1 - len(NIGHT_KINDS))]
        self.random.shuffle(kinds)
        self.deliver_file(self.today)
        self.run_sync()
        with ContinuousReader(self.dataset) as self.reader:
            for day, kind in zip(DAYS[1:], kinds):
                if kind == "excluding":
                    # A night that was missed would get tonight's options.
                    self.run_sync()
                self.today = day
                self.run_night(kind, INPUT_EVENTS)
                if kind != "missed" and self.random.random() < 0.6:
                    if self.model.list_changed_files():
                        self.run_sync(replaces_changed_files=True)
                    self.apply_events(OPERATOR_EVENTS, 1, self.apply_operator_event)
            while self.apply_input_event("repaired"):
                pass
            self.run_sync(replaces_changed_files=True)
            self.reader.check_reads(self.checker.digests)
        self.checker.check_old_versions(self.random.sample(range(len(self.checker.digests)), 20),
                                        self.lost_contents)
        self.check_merge()

    def check_merge(self):
        """The glob also matches superseded and expired outputs, which the merge must leave out."""
        cluster = self.dataset.cluster
        url = cluster.storage.get_url("monthly")
        cluster.run_client("submit", "--input", f"{self.dataset.url}/2027-*", "--output", url,
                           "--key", KEY, "--stable")
        assert cluster.run_command("read", url).stdout == self.dataset.run_read().stdout


@pytest.mark.parametrize("storage, seed", list_cases(), indirect=["storage"])
def test_every_version_of_a_month_holds_exactly_the_declared_files(cluster, storage, seed):
    second_cluster = cluster.enter_context(Cluster(cluster.directory / "second", storage))
    second_cluster.state_url = storage.get_url("second-state")
    schedule = Schedule([cluster, second_cluster], seed)
    schedule.run_month()
    second_cluster.check_no_crash()
    assert len({read.digest for read in schedule.reader.reads}) >= len(DAYS) / 2
    expected_events = set(NIGHT_KINDS)
    if "RANGESORT_NIGHTLY_TEST_SEEDS" not in os.environ:
        expected_events |= {*INPUT_EVENTS, *OPERATOR_EVENTS, "status_0", "status_4",
                            "disturbed_status_3"}
    absent_events = expected_events - set(schedule.counts)
    assert not absent_events, f"seed={seed} lacks events={absent_events}"
