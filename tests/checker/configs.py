"""The config file of each process. Every address that it dials is a proxy's, so links can be cut."""

import hashlib

from keys import base32
from plan import (
    ACCOUNT,
    ACCOUNTS,
    CAPPED,
    CEILING_STEP,
    LARGEST_PACKET,
    LOSS_BUDGET,
    METHODS,
    POSITION_LIMIT,
    PRICE_LIFE_MS,
    SHOP,
    SINK,
    STORE,
    TRIALS,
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
    if process.command == "mirror":
        return "\n".join([*lines, *_mirror(plan, process), ""])
    lines = ["[process]", *lines, f"mirrors = [{_tables(plan, process, process.mirrors)}]"]
    if process.spares:
        lines.append(f"spares = [{_tables(plan, process, process.spares)}]")
    if process.gateway:
        lines.append(f"gateway = {_tables(plan, process, [process.gateway])}")
    if process.pair:
        lines.append(f"instance = {process.instance}")
        addresses = ",".join(f"{instance.host}:{instance.port}" for instance in process.pair)
        lines.append(f'public_address = "{addresses}"')
    if isinstance(process, Node):
        lines += _node(plan, process)
    else:
        lines += ["[hub]", f'operator = "{plan.operator.public}"', "[hub.assets]"]
        lines += [f"{asset_of(m)} = 2" for m in METHODS if hub_of(m) == process.instances[0].name]
    return "\n".join([*lines, ""])


def _mirror(plan: Plan, mirror: Process) -> list[str]:
    clients = sorted({p.key.public for p in plan.processes if mirror in p.mirrors + p.spares})
    lines = [f"clients = {clients}"]
    if mirror.partners:
        users = sorted({p.key.public for p in plan.processes if p.gateway is mirror})
        lines += [f"gateway_for = {users}", f"partners = [{_tables(plan, mirror, mirror.partners)}]"]
    return lines


def _tables(plan: Plan, dialler: Process, targets: list[Process]) -> str:
    return ", ".join("{" + ", ".join(_endpoint(plan, dialler, target)) + "}" for target in targets)


def _endpoint(plan: Plan, dialler: Process, target: Process) -> list[str]:
    if target.command != "mirror" and dialler.machine == plan.doomed:
        # Hubs and peers are in the journal, so their proxies must outlive this machine.
        dialler = dialler.instances[0]
    addresses = ",".join(f"{dialler.host}:{plan.proxy_ports[dialler, instance]}" for instance in target.instances)
    return [f'key = "{target.key.public}"', f'address = "{addresses}"']


def _node(plan: Plan, node: Node) -> list[str]:
    lines = ["[api]", f'listen = "{node.host}:{node.api_port}"', "private_pointers = true"]
    if not node.host.startswith("127."):
        lines.append("behind_proxy = true")
    lines.append(f'admin_token = "{node.token("admin")}"')
    lines.append(f'read_token = "{node.token("reader")}"')
    if node.pair:
        lines.append(f"other_urls = {[f'http://{host}:{port}' for host, port in node.apis_other_than(node.api)]}")
    # Its clients are on the machine of the first of the pair.
    home = node.instances[0]
    if not node.hostile and plan.form != TRIALS:
        lines += ["[webhooks.checker]", f'url = "http://{home.host}:{plan.webhook_ports[home.machine]}/{home.name}"']
        lines += [f'secret = "{node.token("webhook")}"', f'account = "{ACCOUNT}"']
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
        if name in (SHOP, STORE):
            lines.append("interledger = { spsp = true }")
    lines += _account(node, SINK)
    sink = f"{home.host}:{plan.sink_ports[home.machine]}"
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
