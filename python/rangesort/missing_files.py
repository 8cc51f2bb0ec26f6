"""A late or omitted file of an output is reported until another output holds it."""

import dataclasses
import posixpath
import re
from collections.abc import Sequence

from rangesort.manifest import Manifest
from rangesort.output_urls import get_first_output_url, is_late_output_url
from rangesort.sources import OutputSources

# As in the rangesort program: b.dat.part, b.dat.tmp-a1 and b.dat.tmp.1234 are uploads of b.dat.
UPLOAD_URL = re.compile(
    r"(.*)\.(?:tmp(?:[^a-z./][^./]*)?|temp|part|partial|filepart|crdownload|download|downloading"
    r"|upload|uploading|pending|incomplete|inprogress|in-progress|_copying_|gstmp|minio|swp)"
    r"(?:\.[^./]*)?", re.ASCII | re.DOTALL | re.IGNORECASE)


def remove_files_of_other_outputs(sources: Sequence[OutputSources],
                                  manifests: Sequence[Manifest]) -> list[Manifest]:
    """Returns `manifests` without the late and omitted files that another of the outputs holds.

    An equal URL alone proves nothing: a depot may use one name every day.
    """
    results = []
    for output, manifest in zip(sources, manifests):
        for other, other_manifest in zip(sources, manifests):
            if not manifest.late_files and not manifest.omitted_files:
                break
            if (other_manifest.job_id == manifest.job_id
                    or other_manifest.submit_time < manifest.submit_time):
                continue
            held_urls = {file.url for file in other.files}
            if not _is_sorted_after(other, output):
                held_urls &= set(other_manifest.input_urls)
            held_urls.add(other.output_url)  # A merge lists an unfinished output as late.
            manifest = dataclasses.replace(
                manifest, late_files=_remove_held_urls(manifest.late_files, held_urls),
                omitted_files=_remove_held_urls(manifest.omitted_files, held_urls))
        results.append(manifest)
    return results


def _is_sorted_after(other: OutputSources, output: OutputSources) -> bool:
    """Whether the job of `other` had the task of sorting what `output` lacks. Compares names,
    because outputs may be moved."""
    names = {posixpath.basename(url) for url in (output.output_url, *output.earlier_urls)}
    # --exclude-sorted OUTPUT also covers OUTPUT-late-N.
    names |= set(map(get_first_output_url, names))
    other_urls = list(other.excluded_urls)
    if is_late_output_url(other.output_url):
        other_urls.append(get_first_output_url(other.output_url))
    return not names.isdisjoint(map(posixpath.basename, other_urls))


def _remove_held_urls(urls: Sequence[str], held_urls: set[str]) -> tuple[str, ...]:
    return tuple(url for url in urls if url not in held_urls
                 and not ((match := UPLOAD_URL.fullmatch(url)) and match[1] in held_urls))
