"""Compares a manifest's lists of input files with the states that the input has had."""

import os

LIST_NAMES = ("late_files", "omitted_files", "changed_files", "removed_sources")
PHASES_BEFORE_COMMIT = ("plan", "sample", "map", "rebalance", "reduce")


class InputReport:
    """`event` is of type input_states, and `read` has the manifest of its output."""

    def __init__(self, history, event, read):
        publication = next(other for other in history.reads_by_output[event["output"]]
                           if other["manifest"])
        self._states = [state for state in event["states"] if state["start"] <= publication["end"]]
        self._recorded_names = set(event["recorded_names"])
        self._digest = read["digest"]
        manifest = read["manifest"]
        self._has_listing_failed = "late files are unknown" in manifest["input_warning"]
        self._late, self._omitted, self._changed, self._removed = (
            {os.path.basename(entry["url"] if name == "omitted_files" else entry)
             for entry in manifest[name]} for name in LIST_NAMES)
        self._known_names = self._recorded_names | self._late | self._omitted
        is_rolled_back = any(self._states[0]["start"] <= rollback["end"] <= publication["end"]
                             for rollback in history.rollbacks)
        # Each is a command and a status that the job has had before its publication.
        self._reports = [
            (command, status) for command, status in history.reports_by_job[manifest["job_id"]]
            if not is_rolled_back and command["end"] < publication["start"]
            and "replies may be stale" not in command.get("stderr", "")]

    def list_problems(self):
        problem_lists = [
            [*self._check_late_files(), *self._check_changed_files(index),
             *self._check_removed_sources(state["files"])]
            for index, state in enumerate(self._states) if state["digest"] == self._digest]
        return min(problem_lists, key=len,
                   default=[f"has digest={self._digest}, which no state of its input gives"])

    def _check_late_files(self):
        # A recorded file that was renamed is not late.
        contents = {file["content"] for name in self._recorded_names
                    for file in self._list_versions(name)} - {None}

        def list_unreported_names(state):
            return {name for name, file in state["files"].items()
                    if name not in self._known_names and file["content"] not in contents}

        if all(map(list_unreported_names, self._states)):
            yield f"reports only names={sorted(self._known_names)}"
        for name in self._find_in_last_listing(list_unreported_names):
            yield f"lacks name={name} in late_files"

    def _check_changed_files(self, sealed_index):
        files = {name: self._states[sealed_index]["files"][name] for name in self._recorded_names}
        for name in self._find_in_last_listing(lambda state: {
                name for name, file in files.items() if name not in self._changed
                and state["files"].get(name, file)["content"] != file["content"]}):
            yield f"lacks name={name} in changed_files"
        for name in sorted(self._changed):
            if name not in files or all(state["files"].get(name, files[name]) == files[name]
                                        for state in self._states[sealed_index:]):
                yield f"has name={name} in changed_files, but it was not written after the seal"

    def _check_removed_sources(self, sealed_files):
        recorded_files = [sealed_files[name] for name in self._recorded_names]
        origins = {file["origin"] for file in recorded_files}
        for name in sorted(self._list_prepared_names() - self._known_names - self._removed):
            if origins.isdisjoint(file["origin"] for file in self._list_versions(name)):
                yield f"lacks name={name} in removed_sources"
        contents = {file["content"] for file in recorded_files}
        for name in sorted(self._removed):
            if name in sealed_files or all(file["content"] in contents
                                           for file in self._list_versions(name)):
                yield f"has name={name} in removed_sources, but its content was not withdrawn"

    def _list_versions(self, name):
        return [state["files"][name] for state in self._states if name in state["files"]]

    def _find_in_last_listing(self, list_names):
        """Returns the names that `list_names` gives for all states that the commit may list."""
        if self._has_listing_failed:
            return []
        start = max((command["start"] for command, status in self._reports
                     if status["phase"] in PHASES_BEFORE_COMMIT), default=0)
        return sorted(set.intersection(*(list_names(state) for state in self._states
                                         if state["end"] >= start)))

    def _list_prepared_names(self):
        """Returns the files that did not change until a preparation had read them."""
        # A file stays unread if another file of its split has changed.
        ends = [command["end"] for command, status in self._reports if status["state"] == "prepared"
                and status["maps"]["completed"] == status["maps"]["total"]]
        return {name for name, file in self._states[0]["files"].items()
                if ends and all(state["files"].get(name) == file for state in self._states
                                if state["start"] <= ends[0])}
