"""Compares the sources of the outputs that one reader merges, in bounded memory."""

from collections.abc import Sequence

from rangesort.manifest import get_manifest_warnings
from rangesort.missing_files import list_missing_urls, remove_files_of_other_outputs
from rangesort.output_files import OutputFiles
from rangesort.sources import OutputSources, check_disjoint_sources

# A batch ends with the output that reaches this count. Two batches are in memory at a time.
BATCH_SOURCE_COUNT = 250_000


def check_merged_outputs(outputs: Sequence[OutputFiles], duplicate_files: str) -> list[str]:
    """Returns the warnings, without the late and omitted files that another output holds."""
    manifests = [output.manifest for output in outputs]
    missing_urls = list_missing_urls(manifests)
    messages: list[str] = []
    sources: list[OutputSources] = []  # Only with the files in missing_urls.
    while batch := _load_batch(outputs[len(sources):]):
        sources += batch
        if duplicate_files != "keep":
            messages += _compare_batch(batch, outputs[len(sources):])
        for output_sources in batch:
            output_sources.files = [file for file in output_sources.files
                                    if file.url in missing_urls]
            output_sources.groups = []
    messages = list(dict.fromkeys(messages))
    for output, manifest in zip(outputs, remove_files_of_other_outputs(sources, manifests)):
        messages += get_manifest_warnings(output.directory.url, manifest)
    return messages


def _load_batch(outputs: Sequence[OutputFiles]) -> list[OutputSources]:
    """Returns the sources of a prefix of `outputs`."""
    batch, source_count = [], 0
    for output in outputs:
        batch.append(OutputSources(output.directory, output.manifest))
        source_count += len(batch[-1].files)
        if source_count >= BATCH_SOURCE_COUNT:
            break
    return batch


def _compare_batch(batch: list[OutputSources], later_outputs: Sequence[OutputFiles]) -> list[str]:
    messages = [] if later_outputs else check_disjoint_sources(batch)
    while later_batch := _load_batch(later_outputs):
        messages += check_disjoint_sources(batch + later_batch)
        later_outputs = later_outputs[len(later_batch):]
        del later_batch
    return messages
