"""Network namespaces whose loopback device a case may shape and filter."""

import os
import subprocess
import sys

from .environment import require_condition

NAMESPACE_VARIABLE = "AUDIT_IN_NETWORK_NAMESPACE"


def build_namespace_prefix(link_options="") -> list[str]:
    """Returns a command that executes its arguments in a new namespace. `link_options` are those of `ip link set lo`."""
    prefix = ["unshare", "--map-root-user", "--net", "sh", "-c", f'ip link set lo up {link_options} && exec "$0" "$@"']
    require_condition(
        subprocess.run([*prefix, "true"], check=False).returncode == 0, "cannot create a network namespace"
    )
    return prefix


def enter_network_namespace(link_options: str) -> None:
    """Executes this script again in a new namespace. Exits with 2 if there can be none."""
    if NAMESPACE_VARIABLE in os.environ:
        return
    try:
        command = [*build_namespace_prefix(link_options), sys.executable, *sys.orig_argv[1:]]
    except Exception as error:
        print(error)
        sys.exit(2)
    os.execvpe(command[0], command, os.environ | {NAMESPACE_VARIABLE: "1"})


def run_traffic_control(arguments: str) -> str:
    require_condition(NAMESPACE_VARIABLE in os.environ, "`enter_network_namespace` must precede `tc`")
    return subprocess.run(["tc", *arguments.split()], check=True, capture_output=True, text=True).stdout


def set_token_bucket(parameters: str) -> None:
    run_traffic_control(f"qdisc replace dev lo parent 1:10 handle 10: tbf {parameters}")


def add_token_bucket(destination_ports, parameters: str) -> None:
    """Sends the packets to all `destination_ports` through one token bucket, in the class 1:10."""
    run_traffic_control("qdisc add dev lo root handle 1: htb")
    run_traffic_control("class add dev lo parent 1: classid 1:10 htb rate 10gbit burst 1m quantum 60000")
    set_token_bucket(parameters)
    for port in destination_ports:
        run_traffic_control(f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:10")
