"""Upper bounds on the work that a job repeats."""

import math

# Optional work (backups and precautionary reruns) may cost this part of the input, or two tasks.
BUDGET_FRACTION = 0.05
MIN_BUDGET_TASK_COUNT = 2
# The largest task relative to the mean: ranges are balanced within 1.1, and splits end at files.
MAX_TASK_SIZE_RATIO = 1.25
MAX_OVERLOAD_RERUN_FRACTION = 0.01


def compute_budget_bytes(status):
    task_count = min(status["maps"]["total"], status["reduces"]["total"])
    return status["input_bytes"] * max(
        BUDGET_FRACTION, MIN_BUDGET_TASK_COUNT * MAX_TASK_SIZE_RATIO / task_count)


def check_extra_attempts(counters, lost_attempt_count=0):
    """Checks the starts beyond one for each task in `counters`, a status's maps or reduces."""
    budget_count = max(MIN_BUDGET_TASK_COUNT, math.ceil(BUDGET_FRACTION * counters["total"]))
    assert counters["attempts"] <= counters["total"] + lost_attempt_count + budget_count, counters


def check_within_budget(status):
    """Checks a job that lost no work, so that all of its repeated work was optional."""
    check_extra_attempts(status["maps"])
    check_extra_attempts(status["reduces"])
    assert status["reexecuted_bytes"] <= compute_budget_bytes(status), status


def check_overload_waste(status):
    """Checks a job whose workers were all equally slow."""
    maps = status["maps"]
    assert maps["reruns"] <= MAX_OVERLOAD_RERUN_FRACTION * maps["total"], maps
    assert status["workers"]["lost"] == 0
    check_within_budget(status)
