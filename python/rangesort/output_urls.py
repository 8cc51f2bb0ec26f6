"""Finds outputs by their names: the matches of a glob, and the late outputs of a night."""

import collections
import fnmatch
import itertools
import os
import re
import warnings
from collections.abc import Sequence

from rangesort.manifest import MANIFEST_NAME, OutputWarning
from rangesort.storage import (Directory, Gateway404Error, S3Directory, UnsupportedRequestError,
                               open_directory)

LATE_OUTPUT_NAME = re.compile(r"(.*)-late-[0-9]*", re.DOTALL)
POSIX_STAGING_NAME = re.compile(r"\.(.+)\.rangesort-[0-9A-Fa-f]{8,}", re.DOTALL)
JOB_ID = re.compile(r"[0-9A-Fa-f]{8,}")
UNFINISHED_MARKER_NAME = ".unfinished"
PINNED_URL = re.compile(r"(.*)#job_id=([0-9A-Fa-f]{8,64}@[-0-9:.TZ]{1,64})", re.DOTALL)
GLOB_CHARACTER = re.compile(r"[*?\[]")


def find_outputs(glob: str | os.PathLike[str]) -> list[str]:
    """Returns the URLs of the outputs that `glob` matches, in bytewise order.

    Only its last component is a pattern. Issues OutputWarning for an output that is left out,
    because its job is unfinished or its name starts with `_`. Raises FileNotFoundError if no other
    output matches.
    """
    head, slash, pattern = os.fspath(glob).rstrip("/").rpartition("/")
    parent = open_directory(head + slash or ".")

    def is_selected(name: str) -> bool:
        return bool(name) and (_matches_pattern(name, pattern)
                               or (name.startswith("_") and _matches_name(name, pattern)))

    staging_urls: dict[str, str] = {}  # By output name; empty without a POSIX staging directory.
    skipped_names = set()
    # A job deletes its staging directory after it has published, so this order misses no output.
    if not _is_s3_url(parent.url):
        for name in parent.list_directories(
                ".", lambda name: is_selected(_parse_staging_name(name))):
            if _matches_pattern(output_name := _parse_staging_name(name), pattern):
                staging_urls[output_name] = _join_url(parent, name)
            else:
                skipped_names.add(output_name)
    for name in parent.list_directories(GLOB_CHARACTER.split(pattern)[0], is_selected):
        if _matches_pattern(name, pattern):
            staging_urls.setdefault(name, "")
        elif _is_output(parent, name):
            skipped_names.add(name)
    for name in sorted(skipped_names, key=os.fsencode):
        warnings.warn(f"output={_join_url(parent, name)} is left out: a glob skips names that "
                      "start with '_', so name it", OutputWarning, stacklevel=2)
    urls = []
    for name in sorted(staging_urls, key=os.fsencode):
        url = _join_url(parent, name)
        if _has_file(parent, f"{name}/{MANIFEST_NAME}") or (
                staging_url := staging_urls[name] or _find_s3_staging_url(parent, name)) == "":
            urls.append(url)
        elif staging_url is not None:
            warnings.warn(f"output={url} is left out: its job is unfinished or has failed "
                          f"(staging={staging_url})", OutputWarning, stacklevel=2)
    if not urls:
        raise FileNotFoundError(f"glob={_join_url(parent, pattern)} matches no output")
    return urls


def split_pinned_url(url: str) -> tuple[str, str]:
    """Returns the URL and the pin of URL#job_id=PIN. Any other URL has an empty pin."""
    return (match[1], match[2]) if (match := PINNED_URL.fullmatch(url)) else (url, "")


def is_late_output_url(url: str) -> bool:
    return LATE_OUTPUT_NAME.fullmatch(url) is not None


def get_first_output_url(url: str) -> str:
    """Returns OUTPUT for OUTPUT-late-N, and any other URL as it is."""
    return match[1] if (match := LATE_OUTPUT_NAME.fullmatch(url)) else url


def check_late_outputs(output_urls: Sequence[str]) -> list[str]:
    """Returns a warning for each finished OUTPUT-late-N that is not in `output_urls`, although
    OUTPUT is. If the parent of OUTPUT cannot be listed, finds only the first one."""
    first_names_by_parent = collections.defaultdict(list)
    for url in output_urls:
        head, slash, name = url.rpartition("/")
        if head != "s3:/" and not is_late_output_url(name):
            first_names_by_parent[head + slash].append(name)
    return [message for parent_url, first_names in first_names_by_parent.items()
            for message in _check_parent(open_directory(parent_url), first_names, output_urls)]


def _check_parent(parent: Directory, first_names: Sequence[str],
                  output_urls: Sequence[str]) -> list[str]:
    search_error: OSError | None = None
    names, is_listed = [], False
    try:
        names = parent.list_directories(
            os.path.commonprefix(first_names),
            lambda name: is_late_output_url(name) and get_first_output_url(name) in first_names,
            is_optional=True)
        is_listed = True
    except (FileNotFoundError, PermissionError, UnsupportedRequestError):
        # A gateway may serve only objects.
        names = [_get_next_late_name(parent, name, output_urls) for name in first_names]
    except OSError as error:
        search_error = error
    messages = []
    for name in names:
        url = _join_url(parent, name)
        if (url if _is_s3_url(url) else os.path.realpath(url)) in output_urls:
            continue
        try:
            is_broken_link = os.path.islink(url) and not os.path.exists(url)
            is_finished = is_broken_link or _has_file(parent, f"{name}/{MANIFEST_NAME}")
        except (PermissionError, Gateway404Error):
            # S3 denies the request for an absent key to a client that may not list it.
            is_finished = is_listed
        except OSError as error:
            is_finished = is_listed
            search_error = search_error if is_listed else error
        if is_finished:
            messages.append(f"output={get_first_output_url(url)} lacks the records of its "
                            f"late output={url}: read both together")
    if search_error:
        messages.append(f"the outputs in directory={parent.url} may be incomplete: the search for "
                        f"their late outputs failed: {search_error}")
    return messages


def _parse_staging_name(name: str) -> str:
    """Returns the name of the output, or an empty string unless `name` is a staging directory's."""
    return match[1] if (match := POSIX_STAGING_NAME.fullmatch(name)) else ""


def _get_next_late_name(parent: Directory, first_name: str, output_urls: Sequence[str]) -> str:
    """Returns the first FIRST_NAME-late-N that is not in `output_urls`."""
    names = (f"{first_name}-late-{number}" for number in itertools.count(1))
    return next(name for name in names if _join_url(parent, name) not in output_urls)


def _is_output(parent: Directory, name: str) -> bool:
    """Whether the directory `name` has a manifest or, on S3, the staging directory of a job."""
    try:
        return _has_file(parent, f"{name}/{MANIFEST_NAME}") or (_is_s3_url(parent.url) and any(
            parent.list_directories(f"{name}/_data/",
                                    lambda path: JOB_ID.fullmatch(path.rpartition("/")[2]))))
    except PermissionError:  # The glob does not need it.
        return False


def _find_s3_staging_url(parent: Directory, name: str) -> str | None:
    """Returns the staging directory of an unfinished job for an output without a manifest. Returns
    an empty string if there is none, or if a job has published there and its manifest is lost.
    Returns None for a prefix without keys, which MinIO lists before its first object is complete,
    and in a versioned bucket after the last one is deleted."""
    if not isinstance(parent, S3Directory):
        return ""
    staging_path, marked_path, has_other_key = "", "", False
    for path in parent.list_files(f"{name}/"):
        if not path.startswith(f"{name}/_data/"):
            has_other_key = True
            continue
        staging_path, _, file_name = path.rpartition("/")
        if file_name == UNFINISHED_MARKER_NAME:
            marked_path = staging_path
        # The input list precedes every manifest. Another job's marker may have outlived its state.
        if file_name.startswith("_inputs") and staging_path != marked_path:
            return ""
    if not staging_path and not has_other_key:
        return None
    # The marker is absent during the store's probe and during cleanup, and up to release 1.2.
    return "" if has_other_key and not marked_path else _join_url(parent,
                                                                  marked_path or staging_path)


def _matches_pattern(name: str, pattern: str) -> bool:
    if _is_hidden_name(name) and not _is_hidden_name(pattern):
        return False
    return _matches_name(name, pattern)


def _matches_name(name: str, pattern: str) -> bool:
    return name == pattern or fnmatch.fnmatchcase(name, pattern.replace("[^", "[!"))


def _is_hidden_name(name: str) -> bool:
    return name.startswith((".", "_")) or name == "lost+found"


def _has_file(directory: Directory, path: str) -> bool:
    try:
        directory.get_size(path)
    except FileNotFoundError:
        return False
    return True


def _is_s3_url(url: str) -> bool:
    return url.startswith("s3://")


def _join_url(directory: Directory, path: str) -> str:
    return f"{directory.url.rstrip('/')}/{path}"
