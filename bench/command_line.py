"""The command-line options and default paths that the benchmarks share."""

import argparse
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = REPOSITORY / "build"
DEFAULT_BINARY = BUILD_DIRECTORY / "rangesort"


def create_parser(description: str | None) -> argparse.ArgumentParser:
    return argparse.ArgumentParser(description=description,
                                   formatter_class=argparse.RawDescriptionHelpFormatter)


def create_comparison_parser(description: str | None) -> argparse.ArgumentParser:
    """Returns a parser for a benchmark that alternates several builds."""
    parser = create_parser(description)
    parser.add_argument("--build", type=lambda text: text.split("=", 1), action="append",
                        required=True, metavar="NAME=BINARY",
                        help="repeat to alternate builds; the last prepares the input")
    parser.add_argument("--rounds", type=int, default=3)
    return parser


def add_round_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--results", type=Path, metavar="FILE",
                        help="accumulates the runs of several calls")
