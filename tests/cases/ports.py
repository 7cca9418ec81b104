"""Blocks of loopback ports, claimed as `tidewater dev` claims its own, so that no two clusters on a machine share one."""

import socket
from contextlib import ExitStack
from pathlib import Path

BLOCK = 100
CANDIDATES = range(7000, 65000, BLOCK)


def claim_ports() -> tuple[int, ExitStack]:
    """The first port of a block, and the claim, which lasts for as long as it is kept."""
    low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    # The kernel's own come last. A connection could be given one while its member is down, which could then not start again.
    for first in sorted(CANDIDATES, key=lambda first: low - BLOCK < first <= high):
        with ExitStack() as claims:
            try:
                for port in range(first, first + BLOCK):
                    claims.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0tidewater-port-{port}")
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            return first, claims.pop_all()
    raise OSError("there are no free ports")
