"""The config file of each process. Every address that it dials is a proxy's, so links can be cut."""

import hashlib

from keys import base32
from plan import (
    ACCOUNTS,
    CAPPED,
    CEILING_STEP,
    LARGEST_PACKET,
    LOSS_BUDGET,
    METHODS,
    POSITION_LIMIT,
    PRICE_LIFE_MS,
    SINK,
    Node,
    Plan,
    Process,
    asset_of,
    hub_of,
    worth,
)


def config_text(plan: Plan, process: Process) -> str:
    lines = ['key_file = "key"', 'data = "data"']
    lines.append(f'listen = "{process.host}:{process.port}"')
    if process.role == "mirror":
        clients = sorted({p.key.public for p in plan.processes if process in p.mirrors})
        return "\n".join([*lines, f"clients = {clients}", ""])
    mirrors = [_endpoint(plan, process, mirror) for mirror in process.mirrors]
    lines = ["[process]", *lines]
    lines.append(f"mirrors = [{', '.join('{' + ', '.join(m) + '}' for m in mirrors)}]")
    if process.pair:
        lines.append(f"instance = {process.pair.index(process) + 1}")
        addresses = ",".join(f"{instance.host}:{instance.port}" for instance in process.pair)
        lines.append(f'public_address = "{addresses}"')
    if isinstance(process, Node):
        lines += _node(plan, process)
    else:
        lines += ["[hub]", f'operator = "{plan.operator.public}"', "[hub.assets]"]
        lines += [f"{asset_of(m)} = 2" for m in METHODS if hub_of(m) == process.instances[0].name]
    return "\n".join([*lines, ""])


def _endpoint(plan: Plan, dialler: Process, target: Process) -> list[str]:
    addresses = ",".join(f"127.0.0.1:{plan.proxy_ports[dialler, instance]}" for instance in target.instances)
    return [f'key = "{target.key.public}"', f'address = "{addresses}"']


def _node(plan: Plan, node: Node) -> list[str]:
    lines = ["[api]", f'listen = "127.0.0.1:{node.api_port}"']
    lines.append(f'admin_token = "{node.token("admin")}"')
    lines.append(f'read_token = "{node.token("reader")}"')
    if node.pair:
        lines.append(f"other_urls = {[f'http://127.0.0.1:{port}' for port in node.api_ports if port != node.api_port]}")
    for hub in dict.fromkeys(map(hub_of, node.methods)):
        lines += [f"[node.hubs.{hub}]", *_endpoint(plan, node, plan.hubs[hub])]
    for peer in dict.fromkeys(peer for peer, _ in node.lanes):
        lines += [f"[node.peers.{peer.name}]", *_endpoint(plan, node, peer)]
    for peer, method in node.lanes:
        hold, cap = node.limits(peer, method)
        lines += [
            f'[node.peers.{peer.name}.lanes."{method}"]',
            f'hold = "{hold}"',
            f'cap = "{cap}"',
            f'largest_packet = "{worth(LARGEST_PACKET, method)}"',
        ]
    if node.capital:
        lines += ["[node.capital]", *(f'"{method}" = "{amount}"' for method, amount in node.capital.items())]
    for name in ACCOUNTS:
        lines += _account(node, name)
        if name == CAPPED:
            lines.append(f'ceiling = "{worth(CEILING_STEP, node.home)}"')
    lines += _account(node, SINK)
    sink = f"{node.host}:{plan.sink_ports[node.machine]}"
    lines.append(f'interledger = {{ url = "http://{sink}/" }}')
    return lines + (_maker(node) if node.maker else [])


def _account(node: Node, name: str) -> list[str]:
    digest = hashlib.sha256(node.token(name).encode()).digest()
    return [
        f"[node.accounts.{name}]",
        f'method = "{node.home}"',
        f'token_sha256 = "{base32(digest)}"',
        f'largest_packet = "{worth(LARGEST_PACKET, node.home)}"',
    ]


def _maker(node: Node) -> list[str]:
    return [
        "[node.maker]",
        'unit = "USD"',
        f"methods = {node.methods}",
        'depth = "20000"',
        f'loss_budget = "{LOSS_BUDGET}"',
        # A hostile maker is the cheapest, which draws the traffic to it.
        f"spread_ppm = {300 if node.hostile else 500}",
        "reprice_ms = 500",
        f"valid_ms = {PRICE_LIFE_MS}",
        "[node.maker.position_limits]",
        *(f'{asset_of(m)} = "{worth(POSITION_LIMIT, m)}"' for m in node.methods),
    ]
