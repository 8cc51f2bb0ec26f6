"""Open bugs of the nightly script."""

from support.known_bug import expect_bug, mark_known_bug
from support.nightly import Nights


@mark_known_bug(129)
def test_damaged_input_list_does_not_prevent_the_next_night(cluster, storage):
    cluster.start(1)
    nights = Nights(cluster)
    for day in ("2027-03-01", "2027-03-02"):
        nights.deliver_file(day, "a.dat")
    nights.sort_day("2027-03-01")
    path = "sorted/2027-03-01/_inputs.json"
    storage.write_file(path, storage.read_file(path)[:-5])
    assert path in nights.sort_day("2027-03-02", expected_status=None).stderr
    with expect_bug():
        assert "2027-03-02" in nights.list_outputs()
