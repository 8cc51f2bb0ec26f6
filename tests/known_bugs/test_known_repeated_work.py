"""Open bugs that the simulator shows: surviving work that is redone, and slow work that is not."""

import subprocess

from support.cluster import BINARY
from support.known_bug import expect_bug, mark_known_bug

SIMULATOR = BINARY.parent / "tests/simulation/simulator"


def list_failures(*arguments):
    result = subprocess.run([SIMULATOR, *map(str, arguments)], capture_output=True, text=True)
    failures = [line for line in (result.stdout + result.stderr).splitlines()
                if line.startswith("FAILED")]
    assert result.returncode == (1 if failures else 0), result.stderr
    return failures


@mark_known_bug(118)
def test_moves_from_slow_holders_stay_within_the_budget():
    seeds = (4601, 12049960, 15010692, 15021310, 16025567, 18030220, 20005361, 21037817, 91005796)
    failures = [failure for seed in seeds for failure in list_failures("--seed", seed)]
    assert [failure for failure in failures if ": I6: " not in failure] == []
    with expect_bug():
        assert failures == []


@mark_known_bug(119)
def test_job_finishes_soon_although_a_stream_is_mapped_on_a_slow_worker():
    failures = list_failures("--seed", 91020165)
    assert [failure for failure in failures if ": I8: " not in failure] == []
    with expect_bug():
        assert failures == []
