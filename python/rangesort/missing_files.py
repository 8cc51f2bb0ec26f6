"""A late or omitted file of an output is reported until another output holds it."""

import dataclasses
import posixpath
import re
from collections.abc import Sequence

from rangesort.manifest import Manifest, list_late_files
from rangesort.output_urls import get_first_output_url, is_late_output_url
from rangesort.sources import Exclusion, OutputSources

# As in the rangesort program: b.dat.part, b.dat.tmp-a1 and b.dat.tmp.1234 are uploads of b.dat.
UPLOAD_URL = re.compile(
    r"(.*)\.(?:tmp(?:[^a-z./][^./]*)?|temp|part|partial|filepart|crdownload|download|downloading"
    r"|upload|uploading|pending|incomplete|inprogress|in-progress|_copying_|gstmp|minio|swp)"
    r"(?:\.[^./]*)?", re.ASCII | re.DOTALL | re.IGNORECASE)
DATE = re.compile(r"[0-9]{4}-[0-9]{2}-[0-9]{2}")


def list_missing_urls(manifests: Sequence[Manifest]) -> set[str]:
    """Only sources with these URLs matter to remove_files_of_other_outputs."""
    return {file_url for manifest in manifests
            for url in (*manifest.late_files, *manifest.omitted_files)
            for file_url in _list_file_urls(url)}


def remove_files_of_other_outputs(sources: Sequence[OutputSources],
                                  manifests: Sequence[Manifest]) -> list[Manifest]:
    """Returns `manifests` without the late and omitted files that another of the outputs holds.

    An equal URL alone proves nothing: a depot may use one name every day.
    """
    results = list(manifests)
    if not any(manifest.late_files or manifest.omitted_files for manifest in manifests):
        return results
    for other, other_manifest in zip(sources, manifests):
        holder = _Holder(other, other_manifest)
        results = [holder.remove_files(output, manifest)
                   for output, manifest in zip(sources, results)]
    return results


class _Holder:
    """An output that may hold files that other outputs lack."""

    def __init__(self, sources: OutputSources, manifest: Manifest) -> None:
        self._sources = sources
        self._manifest = manifest
        self._output_urls = {sources.output_url, *sources.earlier_urls}
        self._predecessor_urls = _list_predecessors(sources)
        self._held_files = {(file.url, file.stored_bytes, file.version) for file in sources.files}
        self._held_urls = {file.url for file in sources.files}

    def remove_files(self, output: OutputSources, manifest: Manifest) -> Manifest:
        if manifest.job_id == self._manifest.job_id or not (manifest.late_files
                                                            or manifest.omitted_files):
            return manifest
        is_later = self._is_later_job(output, manifest)
        late_files = tuple(
            file for file in list_late_files(manifest)
            if (file.url, file.size_bytes, file.version) not in self._held_files
            and not self._holds_file(file.url, output, file.output_url, file.job_id, is_later,
                                     is_late=True))
        late_urls = {file.url for file in late_files}
        omissions = [(url, owner) for url, owner
                     in zip(manifest.omitted_files, manifest.omitting_outputs)
                     if not self._holds_file(url, output, *owner, is_later, is_late=False)]
        return dataclasses.replace(
            manifest, late_files=tuple(url for url in manifest.late_files if url in late_urls),
            late_file_details=late_files, omitted_files=tuple(url for url, _ in omissions),
            omitting_outputs=tuple(owner for _, owner in omissions))

    def _list_excluded_jobs(self, output_url: str) -> set[str]:
        """Returns the jobs whose outputs this job has excluded, of the night of `output_url`."""
        return {exclusion.job_id for exclusion in self._sources.exclusions
                if exclusion.job_id and get_first_output_url(output_url) in map(
                    get_first_output_url, _list_excluded_urls(self._sources, exclusion))}

    def _has_excluded_replacement(self, output_url: str, job_id: str) -> bool:
        """Whether this job excluded the night of `output_url`, but not the output of `job_id`."""
        return (bool(job_id)
                and all(exclusion.job_id != job_id for exclusion in self._sources.exclusions)
                and bool(self._list_excluded_jobs(output_url)))

    def _has_excluded_unmerged_night(self, output_url: str, merge: OutputSources) -> bool:
        """Whether this job excluded the night of `output_url`, but none of its outputs that the
        job of `merge` read."""
        job_ids = self._list_excluded_jobs(output_url)
        return bool(job_ids and merge.earlier_job_ids and job_ids.isdisjoint(merge.earlier_job_ids))

    def _is_later_job(self, output: OutputSources, manifest: Manifest) -> bool:
        """Clocks may step, so they decide only for jobs that have no record of each other."""
        exclusions = self._sources.exclusions
        if any(exclusion.job_id == manifest.job_id for exclusion in exclusions):
            return True
        if any(exclusion.job_id == self._manifest.job_id for exclusion in output.exclusions):
            return False
        return (not self._has_excluded_replacement(output.output_url, manifest.job_id)
                and self._manifest.submit_time >= manifest.submit_time)

    def _holds_file(self, url: str, output: OutputSources, owner_url: str, owner_job_id: str,
                    is_later: bool, is_late: bool) -> bool:
        """The owner is the earlier output that lacked `url`. Without one, a late file may belong
        to any earlier output."""
        if is_later and url in self._output_urls:  # A merge lists an unfinished output as late.
            return True
        if self._held_urls.isdisjoint(_list_file_urls(url)):
            return False
        # A merge may be newer than the late output of one of its nights. An older output has
        # earlier content of a file that has grown.
        if not is_later and (not output.earlier_urls
                             or any(file.url == url for file in output.files)):
            return False
        owner_urls = [output.output_url, owner_url]
        earlier_urls = output.earlier_urls if is_late and not owner_url else ()
        if is_later and any(_has_owner_date(url, owner) for owner in [*owner_urls, *earlier_urls]):
            return True
        if self._has_excluded_replacement(owner_url, owner_job_id):
            return False
        owner_urls += [earlier_url for earlier_url in earlier_urls
                       if not self._has_excluded_unmerged_night(earlier_url, output)]
        # An older output has an earlier file of that name, unless its job followed the owner's.
        if not is_later:
            return not self._predecessor_urls.isdisjoint(owner_urls)
        # --exclude-sorted OUTPUT also covers OUTPUT-late-N.
        return any(not self._predecessor_urls.isdisjoint([owner, get_first_output_url(owner)])
                   for owner in owner_urls)


def _has_owner_date(url: str, owner_url: str) -> bool:
    """Whether `url` has the last date in `owner_url`, so that no other night reuses it. A directory
    above both may hold several nights, whatever its name."""
    offset = posixpath.commonprefix([url, owner_url]).rfind("/") + 1
    return any(date in url[offset:] for date in DATE.findall(owner_url, offset)[-1:])


def _list_excluded_urls(other: OutputSources, exclusion: Exclusion) -> list[str]:
    """Returns the URL of an output that `other` has excluded, and its URL if both have moved."""
    return [exclusion.output_url, posixpath.join(posixpath.dirname(other.output_url),
                                                 posixpath.basename(exclusion.output_url))]


def _list_predecessors(other: OutputSources) -> set[str]:
    """Returns the outputs whose missing files the job of `other` had the task of sorting. A night
    that finds the files of the previous one replaced has a new file under each name."""
    urls = {url for exclusion in other.exclusions if exclusion.has_intact_sources
            for url in _list_excluded_urls(other, exclusion)}
    if is_late_output_url(other.output_url):
        urls.add(get_first_output_url(other.output_url))
    # A merge does not record from which output a source is, so all must be late for one night.
    first_urls = set(map(get_first_output_url, other.earlier_urls))
    if len(first_urls) == 1 and first_urls.isdisjoint(other.earlier_urls):
        urls |= first_urls
    return urls


def _list_file_urls(url: str) -> list[str]:
    """Returns `url` and, for an upload, its final URL."""
    return [url, match[1]] if (match := UPLOAD_URL.fullmatch(url)) else [url]
