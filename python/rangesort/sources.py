"""The source files of an output. See "Sources" in docs/formats.md."""

import collections
import dataclasses
import re
from collections.abc import Iterator, Sequence
from typing import Any

from rangesort.documents import DataLossError, decode_url, open_document
from rangesort.manifest import CHECKSUM_MODULUS, Manifest, read_manifest
from rangesort.storage import Directory, open_directory

INPUT_LIST_FORMAT_VERSION = 1
# Bounds the recursion through outputs of release 1.0: one merge a day for over a year.
MAX_GENERATION_COUNT = 400
MAX_SHOWN_REFUSAL_COUNT = 20
RANGE_URL = re.compile(r"(.*?)(?:/_data/[^/]+)?/part-\d{5}[^/]*\.dat[^/]*", re.DOTALL)


@dataclasses.dataclass(frozen=True)
class SourceFile:
    url: str
    size_bytes: int
    version: str
    checksum: int | None
    first_record_checksum: int | None


class OutputSources:
    """For an output of release 1.0, which records only its own input, reads earlier outputs too."""

    def __init__(self, directory: Directory, manifest: Manifest) -> None:
        self.output_url = directory.url
        self.files: list[SourceFile] = []
        # Earlier outputs whose sources cannot be found. Their range files stand in for them.
        self.unknown_urls: list[str] = []
        self._add_output(directory, manifest, generation=0)

    def _add_output(self, directory: Directory, manifest: Manifest, generation: int) -> None:
        try:
            with open_document(directory, manifest.input_list,
                               INPUT_LIST_FORMAT_VERSION) as (document, has_valid_checksum):
                if not has_valid_checksum and {"list_checksum", "inherited_sources"} & {*document}:
                    raise ValueError("list_checksum does not match the content: the file was "
                                     "damaged, edited or reformatted")
                files = [_parse_file(entry) for entry in document["files"]]
                _check_checksum_sum(files, manifest)
                if "inherited_sources" in document:
                    self.files += [file for file, entry in zip(files, document["files"])
                                   if "output" not in entry]
                    self.files += map(_parse_file, document["inherited_sources"])
                    self.unknown_urls += map(decode_url, document["unknown_sources"])
                    return
        except FileNotFoundError as error:
            raise DataLossError(f"file={directory.url}/{manifest.input_list}: it is in the "
                                "manifest but is missing") from error
        files_by_output: dict[str, list[SourceFile]] = collections.defaultdict(list)
        for file in files:
            match = RANGE_URL.fullmatch(file.url)
            (files_by_output[match[1]] if match else self.files).append(file)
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
                and [(f"{directory.url}/{entry.path}", entry.size_bytes)
                     for entry in earlier.ranges] == [(file.url, file.size_bytes)
                                                      for file in files]):
            self._add_output(directory, earlier, generation + 1)
        else:
            self.files += files
            self.unknown_urls.append(directory.url)


def check_disjoint_sources(outputs: Sequence[OutputSources]) -> list[str]:
    """Raises ValueError, naming the files, if the outputs together hold a source file twice.
    Returns a message for each output that has unknown sources."""
    refusals = list(_find_repeated_sources(outputs))
    if refusals:
        raise ValueError(f"file_count={len(refusals)} source files would be held twice:\n"
                         + "\n".join(refusals[:MAX_SHOWN_REFUSAL_COUNT]))
    return [f"some source files of output={output.output_url} are unknown, so a repeated one "
            f"cannot be detected: it holds records of {output.unknown_urls[0]}, which is no "
            "readable output now" for output in outputs if output.unknown_urls]


def _find_repeated_sources(outputs: Sequence[OutputSources]) -> Iterator[str]:
    first_holders: dict[tuple[Any, ...], tuple[SourceFile, OutputSources]] = {}
    for output in outputs:
        for file in output.files:
            match = None
            for identity in _list_identities(file):
                earlier_file, earlier_output = first_holders.setdefault(identity, (file, output))
                # Two files of one job may have equal content.
                is_repeat = earlier_output is not output or (
                    earlier_file is not file and earlier_file.url == file.url)
                if is_repeat and (identity[0] != "version"
                                  or None in (file.checksum, earlier_file.checksum)):
                    match = f"{earlier_file.url} in output={earlier_output.output_url}"
            if match:
                yield f"{file.url} in output={output.output_url} is also {match}"


def _list_identities(file: SourceFile) -> list[tuple[Any, ...]]:
    if file.size_bytes == 0:
        return []
    # An ETag identifies an object under any name. On POSIX only the modification time counts.
    identities: list[tuple[Any, ...]] = [
        ("version", "" if file.url.startswith("s3://") else file.url, file.size_bytes,
         file.version.partition(":")[0])]
    if file.checksum is not None:
        # A file that was appended to or corrected keeps its first record; a reused name does not.
        identities += [("content", file.size_bytes, file.checksum),
                       ("first_record", file.url, file.first_record_checksum)]
    return identities


def _parse_file(entry: dict[str, Any]) -> SourceFile:
    checksum, first_record_checksum = (int(entry[name], 16) if "checksum" in entry else None
                                       for name in ("checksum", "first_record_checksum"))
    return SourceFile(decode_url(entry["url"]), entry["size_bytes"] - entry.get("header_bytes", 0),
                      decode_url(entry["version"]), checksum, first_record_checksum)


def _check_checksum_sum(files: list[SourceFile], manifest: Manifest) -> None:
    checksums = [file.checksum for file in files if file.checksum is not None]
    if len(checksums) == len(files) and sum(checksums) % CHECKSUM_MODULUS != manifest.checksum:
        raise ValueError("the checksums of its files do not add up to the manifest's")
