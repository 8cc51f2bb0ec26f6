"""Open bugs of the nightly script."""

from support.http_api import HttpApi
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
    assert path in nights.sort_day("2027-03-02", expected_status=(1, 2)).stderr
    with expect_bug():
        assert "2027-03-02" in nights.list_outputs()


@mark_known_bug(87)
def test_command_that_the_client_refuses_raises_an_alert(cluster):
    api = HttpApi(cluster)
    cluster.start(1)
    nights = Nights(cluster)
    nights.deliver_file("2027-03-01", "a.dat")
    assert "--stabel" in nights.sort_day("2027-03-01", "--stabel", expected_status=2).stderr
    with expect_bug():
        assert api.get_metrics()["rangesort_refused_outputs"] == 1
