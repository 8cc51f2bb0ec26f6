"""Tables of the figures that a benchmark measures."""

import json
import math
import statistics
from pathlib import Path

Figures = dict[str, float]
# Of all other figures, the largest value is the worst.
MAXIMIZED_FIGURES = ("gb_per_second", "mean_scratch_read_kib")


def load_results(path: Path | None) -> dict[str, list[Figures]]:
    """Returns the runs that earlier calls have saved, by column name."""
    return dict(json.loads(path.read_text())) if path and path.exists() else {}


def save_result(results: dict[str, list[Figures]], path: Path | None, name: str,
                figures: Figures) -> None:
    results.setdefault(name, []).append(figures)
    if path:
        path.write_text(json.dumps(results))


def format_cell(runs: list[Figures], figure: str, precision: int = 2) -> str:
    values = [figures[figure] for figures in runs if figure in figures]
    if not values:
        return ""
    worst = min(values) if figure in MAXIMIZED_FIGURES else max(values)
    precision = 0 if isinstance(worst, int) else precision
    return f"{statistics.median(values):.{precision}f} ({worst:.{precision}f})"


def format_paired_ratios(runs: list[Figures], reference_runs: list[Figures]) -> str:
    """Returns the geometric mean of each round's ratio of times, with its standard error."""
    cells = []
    for figure in ("wall_seconds", "cpu_seconds_per_gb"):
        logarithms = [math.log(run[figure] / reference[figure])
                      for run, reference in zip(runs, reference_runs)]
        ratio = math.exp(statistics.mean(logarithms))
        error = ratio * statistics.stdev(logarithms) / math.sqrt(len(logarithms))
        cells.append(f"{figure}={ratio:.3f} +- {error:.3f}")
    return ", ".join(cells)


def print_rows(rows: list[list[str]]) -> None:
    widths = [max(map(len, column)) for column in zip(*rows)]
    for row in rows:
        print("  ".join(cell.ljust(width) for cell, width in zip(row, widths)).rstrip())


def print_table(results: dict[str, list[Figures]], precision: int = 2) -> None:
    figure_names = dict.fromkeys(name for runs in results.values() for name in runs[0])
    print_rows([["median (worst)", *results],
                *([name, *(format_cell(runs, name, precision) for runs in results.values())]
                  for name in figure_names)])
