"""Two hosts on one machine: network namespaces whose only link is a veth pair."""

from support.namespace import Namespace

MAIN_HOST_IP = "192.0.2.1"
OTHER_HOST_IP = "192.0.2.2"


def start_two_hosts(cluster):
    """Moves `cluster` to the main host, starts its coordinator, and returns both namespaces."""
    main_host = cluster.enter_context(Namespace("net"))
    other_host = cluster.enter_context(Namespace("net", parent=main_host))
    main_host.run_command("ip", "link", "add", "eth0", "type", "veth", "peer", "name", "eth0",
                          "netns", other_host.pid)
    for host, ip_address in ((main_host, MAIN_HOST_IP), (other_host, OTHER_HOST_IP)):
        host.run_command("ip", "address", "add", f"{ip_address}/24", "dev", "eth0")
        host.run_command("ip", "link", "set", "eth0", "up")
        host.run_command("ip", "link", "set", "lo", "up")
    cluster.prefix = main_host.prefix
    cluster.coordinator_addresses = [f"{MAIN_HOST_IP}:7000"]
    cluster.coordinators.append(cluster.start_process(
        "coordinator", "--state", cluster.state_url, "--listen", *cluster.coordinator_addresses))
    return main_host, other_host


def make_host_name_prefix(host, host_name):
    """Returns a command prefix that runs a process on `host`, with `host_name` as its name."""
    return (*host.prefix, "unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', host_name)
