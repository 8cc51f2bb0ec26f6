"""The source files of an output. See "Duplicates" in docs/input.md."""

import collections
import dataclasses
import re
from collections.abc import Iterable, Sequence
from typing import Any

from rangesort.documents import DataLossError, decode_url, open_document
from rangesort.duplicates import HEAD_RECORD_COUNT, SourceFile, find_duplicates
from rangesort.manifest import CHECKSUM_MODULUS, Manifest, read_manifest
from rangesort.storage import Directory, open_directory

INPUT_LIST_FORMAT_VERSION = 1
MAX_INPUT_LIST_BYTES = 823 * 2**20  # As in the rangesort program.
# Bounds the recursion through outputs of release 1.0: one merge a day for over a year.
MAX_GENERATION_COUNT = 400
MAX_SHOWN_REFUSAL_COUNT = 20
RANGE_URL = re.compile(r"(.*?)(?:/_data/[^/]+)?/part-\d{5}[^/]*\.dat[^/]*", re.DOTALL)


@dataclasses.dataclass(frozen=True)
class Exclusion:
    """An output in --exclude-sorted. See "Input list" in docs/formats.md."""

    output_url: str
    job_id: str  # Empty up to release 1.2.
    has_intact_sources: bool


class OutputSources:
    """For an output of release 1.0, which records only its own input, reads earlier outputs too."""

    def __init__(self, directory: Directory, manifest: Manifest) -> None:
        self.output_url = directory.url
        # The files that one job has accepted together. Release 1.0 did not compare two groups.
        self.groups: list[list[SourceFile]] = []
        # Earlier outputs whose sources cannot be found. Their range files stand in for them.
        self.unknown_urls: list[str] = []
        self.earlier_urls: set[str] = set()  # The outputs in its own input.
        self.earlier_job_ids: set[str] = set()  # Their jobs. Empty up to release 1.2.
        self.exclusions: list[Exclusion] = []
        self._add_output(directory, manifest, generation=0)
        self.files = [file for group in self.groups for file in group]

    def _add_group(self, files: Iterable[SourceFile]) -> None:
        self.groups.append([file for file in files if file.record_count > 0])

    def _add_output(self, directory: Directory, manifest: Manifest, generation: int) -> None:
        try:
            with open_document(directory, manifest.input_list, INPUT_LIST_FORMAT_VERSION,
                               MAX_INPUT_LIST_BYTES) as (document, has_valid_checksum):
                if not has_valid_checksum and {"list_checksum", "inherited_sources"} & {*document}:
                    raise ValueError("list_checksum does not match the content: the file was "
                                     "damaged, edited or reformatted")
                files = [_parse_file(entry, manifest.record_size) for entry in document["files"]]
                _check_checksum_sum(files, manifest)
                if "inherited_sources" in document:
                    if generation == 0:
                        self.earlier_urls = {decode_url(entry["output"])
                                             for entry in document["files"] if "output" in entry}
                        self.earlier_job_ids = set(document.get("earlier_job_ids", ()))
                        self.exclusions = _parse_exclusions(document, manifest)
                    self._add_group([*(file for file, entry in zip(files, document["files"])
                                       if "output" not in entry),
                                     *(_parse_file(entry, manifest.record_size)
                                       for entry in document["inherited_sources"])])
                    self.unknown_urls += map(decode_url, document["unknown_sources"])
                    return
        except FileNotFoundError as error:
            raise DataLossError(f"file={directory.url}/{manifest.input_list}: it is in the "
                                "manifest but is missing") from error
        files_by_output: dict[str, list[SourceFile]] = collections.defaultdict(list)
        for file in files:
            match = RANGE_URL.fullmatch(file.url)
            files_by_output[match[1] if match else ""].append(file)
        self._add_group(files_by_output.pop("", []))
        for url, range_files in files_by_output.items():
            self._add_range_files(open_directory(url), range_files, manifest, generation)

    def _add_range_files(self, directory: Directory, files: list[SourceFile], later: Manifest,
                         generation: int) -> None:
        """Release 1.0 did not mark the input files that are ranges of earlier outputs."""
        try:
            earlier = read_manifest(directory)
        except (DataLossError, FileNotFoundError, NotImplementedError):
            earlier = None
        # Another job may have written an output at that URL since `files` were read.
        if (earlier and generation < MAX_GENERATION_COUNT and earlier.job_id != later.job_id
                and earlier.commit_time <= later.commit_time
                and [(f"{directory.url}/{entry.path}", entry.record_count)
                     for entry in earlier.ranges] == [(file.url, file.record_count)
                                                      for file in files]):
            self._add_output(directory, earlier, generation + 1)
        else:
            self._add_group(files)
            self.unknown_urls.append(directory.url)


def check_disjoint_sources(outputs: Sequence[OutputSources]) -> list[str]:
    """Raises ValueError, naming the files, if the outputs together hold a source file twice.
    Returns a message for each reason why that may go unnoticed."""
    files = [file for output in outputs for group in output.groups for file in group]
    output_urls = [output.output_url for output in outputs for _ in output.files]
    all_groups = [group for output in outputs for group in output.groups]
    duplicates = find_duplicates(
        files, [index for index, group in enumerate(all_groups) for _ in group])
    if duplicates:
        raise ValueError(
            f"file_count={len(duplicates)} source files would be held twice; pass "
            'duplicate_files="keep" to read them all:\n' + "\n".join(
                f"{files[index].url} in output={output_urls[index]} has or may have the records "
                f"of {files[earlier_index].url} in output={output_urls[earlier_index]}"
                for index, earlier_index in sorted(duplicates.items())[:MAX_SHOWN_REFUSAL_COUNT]))
    messages = [f"some source files of output={output.output_url} are unknown, so a repeated one "
                f"cannot be detected: it holds records of {output.unknown_urls[0]}, which is no "
                "readable output now" for output in outputs if output.unknown_urls]
    url_counts = collections.Counter(file.url for file in files)
    return messages + [f"two versions of source file={file.url} cannot be compared, because "
                       "rangesort 1.0 recorded no checksums"
                       for file in files if file.checksum is None and url_counts[file.url] > 1][:1]


def _parse_exclusions(document: dict[str, Any], manifest: Manifest) -> list[Exclusion]:
    """Release 1.2 and earlier ones recorded only URLs, and the sources that the input had lost."""
    return ([Exclusion(decode_url(entry["output"]), entry["job_id"], entry["has_intact_sources"])
             for entry in document.get("exclusions", ())]
            or [Exclusion(decode_url(url), "", not manifest.removed_sources)
                for url in document.get("exclude_sorted", ())])


def _parse_file(entry: dict[str, Any], record_size: int) -> SourceFile:
    checksum, first_record_checksum = (int(entry[name], 16) if "checksum" in entry else None
                                       for name in ("checksum", "first_record_checksum"))
    size_bytes = entry.get("decompressed_bytes", entry["size_bytes"]) - entry.get("header_bytes", 0)
    head_hashes = re.findall(".{8}", entry.get("head_hashes", ""))[:HEAD_RECORD_COUNT - 1]
    return SourceFile(decode_url(entry["url"]), size_bytes // record_size,
                      decode_url(entry["version"]), checksum, first_record_checksum,
                      tuple(head_hashes), entry.get("body_hashes", ""), entry["size_bytes"],
                      entry.get("tail_checksum"))


def _check_checksum_sum(files: list[SourceFile], manifest: Manifest) -> None:
    checksums = [file.checksum for file in files if file.checksum is not None]
    if len(checksums) == len(files) and sum(checksums) % CHECKSUM_MODULUS != manifest.checksum:
        raise ValueError("the checksums of its files do not add up to the manifest's")
