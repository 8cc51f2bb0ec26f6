"""Reads the output of a rangesort job by key range or shard. See docs/billing.md."""

from rangesort.documents import DataLossError
from rangesort.manifest import Manifest, OutputWarning, Range
from rangesort.output import SortedOutput
from rangesort.output_urls import find_outputs

__all__ = ["DataLossError", "Manifest", "OutputWarning", "Range", "SortedOutput", "find_outputs"]
