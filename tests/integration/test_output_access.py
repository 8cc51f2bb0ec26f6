"""An output that replaces an empty POSIX directory keeps that directory's access rules."""

import os
import struct

import pytest

from support.checker import check_output
from support.nights import Nights
from support.records import create_job, make_records

ACCESS_ACL, DEFAULT_ACL = "system.posix_acl_access", "system.posix_acl_default"
OWNER, NAMED_USER, GROUP, NAMED_GROUP, MASK, OTHERS = 1, 2, 4, 8, 16, 32
ANALYST_ID, BILLING_GROUP_ID, CONTRACTOR_GROUP_ID, SERVICE_ID = 61001, 61002, 61003, 61004
NO_ID = 0xFFFFFFFF

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can use other users' ids")


def encode_acl(*entries):
    """Returns the extended attribute for entries of (tag, permission bits, id)."""
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in sorted(entries))


def make_acl(*named_entries, other_bits=0):
    return encode_acl((OWNER, 7, NO_ID), (GROUP, 5, NO_ID), (MASK, 7, NO_ID),
                      (OTHERS, other_bits, NO_ID), *named_entries)


ANALYST_ACL = make_acl((NAMED_USER, 5, ANALYST_ID))
DENYING_ACL = make_acl((NAMED_GROUP, 0, CONTRACTOR_GROUP_ID), other_bits=5)


def get_rules(path):
    status = path.stat()
    return (status.st_uid, status.st_gid, oct(status.st_mode),
            {name: os.getxattr(path, name) for name in os.listxattr(path)})


def create_directory(path, acls=None, mode=0o755, owner=-1, group=-1):
    path.mkdir()
    for name in {ACCESS_ACL, DEFAULT_ACL} & set(os.listxattr(path)):
        os.removexattr(path, name)
    os.chown(path, owner, group)
    path.chmod(mode)
    for name, value in (acls or {}).items():
        os.setxattr(path, name, value)
    return path


def sort_into_output(cluster, expected_status=0):
    job = create_job(cluster.storage, make_records(1000), "--ranges", 3)
    result = cluster.run_command("sort", "--workers", 1, "--memory", "16MiB", *job.get_options(),
                                 expected_status=expected_status)
    if expected_status == 0:
        check_output(job)
    return result


@pytest.mark.parametrize("parent_acl, rules", [
    pytest.param(None, {"acls": {ACCESS_ACL: ANALYST_ACL, DEFAULT_ACL: ANALYST_ACL}},
                 id="named_reader"),
    pytest.param(None, {"acls": {ACCESS_ACL: DENYING_ACL, DEFAULT_ACL: DENYING_ACL}},
                 id="denied_group"),
    pytest.param(None, {"acls": {ACCESS_ACL: DENYING_ACL}}, id="no_default_acl"),
    pytest.param(ANALYST_ACL, {"mode": 0o750}, id="acl_of_parent_removed"),
    pytest.param(None, {"mode": 0o2750, "owner": ANALYST_ID, "group": BILLING_GROUP_ID},
                 id="inherited_group", marks=needs_root)])
def test_output_has_the_access_of_files_created_in_its_directory(cluster, parent_acl, rules):
    root = cluster.storage.root
    if parent_acl:
        os.setxattr(root, DEFAULT_ACL, parent_acl)
    output, reference = (create_directory(root / name, **rules) for name in ("output", "reference"))
    (reference / "file").touch()
    sort_into_output(cluster)
    assert get_rules(output) == get_rules(reference)
    for path in output.iterdir():
        assert get_rules(path) == get_rules(reference / "file"), path


@pytest.mark.parametrize("rules", [
    None, {"mode": 0o750}, {"acls": {ACCESS_ACL: ANALYST_ACL, DEFAULT_ACL: ANALYST_ACL}}],
    ids=["unrestricted", "mode", "acl"])
def test_late_output_has_the_access_of_the_first_one(cluster, rules):
    cluster.start(1)
    nights, day = Nights(cluster), "2027-03-01"
    root = create_directory(cluster.storage.root / "sorted")
    if rules:
        create_directory(root / day, **rules)
    prepared_rules = get_rules(create_directory(root / f"{day}-late-2", mode=0o700))
    for name in ("a.dat", "b.dat", "c.dat"):
        nights.add_files(f"{day}/{name}")
        nights.run_nightly(day)
    assert get_rules(root / f"{day}-late-1") == get_rules(root / day)
    for path in (root / f"{day}-late-1").iterdir():
        assert get_rules(path) == get_rules(root / day / "_manifest.json"), path
    assert get_rules(root / f"{day}-late-2") == prepared_rules


def use_service_user(cluster, *group_ids):
    """The user reaches pytest's private directories, but cannot change owners."""
    os.chown(cluster.secret_path, SERVICE_ID, -1)
    cluster.prefix = ("setpriv", f"--reuid={SERVICE_ID}", f"--regid={SERVICE_ID}",
                      f"--groups={','.join(map(str, (SERVICE_ID, *group_ids)))}",
                      "--inh-caps=+dac_override", "--ambient-caps=+dac_override")


@needs_root
def test_group_is_kept_by_a_member_and_refused_by_another_user(cluster):
    output = create_directory(cluster.storage.root / "output", mode=0o2770, owner=SERVICE_ID,
                              group=BILLING_GROUP_ID)
    use_service_user(cluster)
    assert f"group={BILLING_GROUP_ID}" in sort_into_output(cluster, expected_status=2).stderr
    use_service_user(cluster, BILLING_GROUP_ID)
    sort_into_output(cluster)
    assert {path.stat().st_gid for path in (output, *output.iterdir())} == {BILLING_GROUP_ID}


@needs_root
def test_late_output_inherits_a_group_of_which_the_user_is_no_member(cluster):
    root = create_directory(cluster.storage.root / "sorted", mode=0o2750, owner=SERVICE_ID,
                            group=BILLING_GROUP_ID)
    use_service_user(cluster)
    cluster.start(1)
    nights, day = Nights(cluster), "2027-03-01"
    for name in ("a.dat", "b.dat"):
        nights.add_files(f"{day}/{name}")
        nights.run_nightly(day)
    assert {path.stat().st_gid for path in root.glob("2027*/*")} == {BILLING_GROUP_ID}
    assert get_rules(root / f"{day}-late-1") == get_rules(root / day)


@needs_root
@pytest.mark.parametrize("mode", [0o2555, 0o2750], ids=oct)
def test_late_output_below_a_setgid_parent_gets_a_restricted_mode(cluster, mode):
    root = create_directory(cluster.storage.root / "sorted", mode=0o2755, owner=SERVICE_ID,
                            group=BILLING_GROUP_ID)
    use_service_user(cluster)
    cluster.start(1)
    nights, day = Nights(cluster), "2027-03-01"
    for name in ("a.dat", "b.dat"):
        nights.add_files(f"{day}/{name}")
        nights.run_nightly(day)
        (root / day).chmod(mode)
    late_output = root / f"{day}-late-1"
    assert {path.stat().st_gid for path in (late_output, *late_output.iterdir())} == {
        BILLING_GROUP_ID}
    assert late_output.stat().st_mode & 0o077 == mode & 0o077


@needs_root
@pytest.mark.parametrize("owner", [0, ANALYST_ID])
def test_late_output_inherits_the_group_of_a_restored_first_output(cluster, owner):
    root = create_directory(cluster.storage.root / "sorted", mode=0o2755, owner=SERVICE_ID,
                            group=BILLING_GROUP_ID)
    use_service_user(cluster)
    cluster.start(1)
    nights, day = Nights(cluster), "2027-03-01"
    for name in ("a.dat", "b.dat"):
        nights.add_files(f"{day}/{name}")
        nights.run_nightly(day)
        os.chown(root / day, owner, -1)
    assert {path.stat().st_gid for path in root.glob("2027*-late-1/*")} == {BILLING_GROUP_ID}


@needs_root
def test_former_owner_keeps_access_through_the_acl(cluster):
    service_entry = (NAMED_USER, 7, SERVICE_ID)
    output = create_directory(cluster.storage.root / "output", owner=ANALYST_ID, group=SERVICE_ID,
                              acls={ACCESS_ACL: make_acl(service_entry)})
    use_service_user(cluster)
    sort_into_output(cluster)
    assert os.getxattr(output, ACCESS_ACL) == make_acl((NAMED_USER, 7, ANALYST_ID), service_entry)


def test_corrected_output_has_the_access_of_the_one_that_it_supersedes(cluster):
    cluster.start(1)
    nights = Nights(cluster, "--changed-files", "replace", "--corrections", "rebuild",
                    "--retention", "1ms")
    day = "2027-03-01"
    root = cluster.storage.root / "sorted"
    nights.add_files(f"{day}/a.dat")
    nights.run_sync()
    (root / day).chmod(0o750)
    expected_rules = get_rules(root / day)
    for name, output in (("a.dat", "revision-1"), ("a.dat", "revision-2"), ("b.dat", "late-1")):
        nights.add_files(f"{day}/{name}")
        nights.run_sync()
        assert get_rules(root / f"{day}-{output}") == expected_rules
        nights.run_command("vacuum")
        assert not (root / day).exists()
