"""Checks the files in deploy/ with the programs that read them, against real processes.

Needs prometheus, promtool and tini. TALLOW_BIN names the program, and TALLOW_COMPOSE docker-compose, which is given no engine.
"""

import json
import math
import os
import re
import shutil
import subprocess
import tomllib
import urllib.parse
from pathlib import Path
from typing import Any

from operators import DIRECT, HOST, Corridor, Network, Node, need, network, within

DEPLOY = Path(__file__).resolve().parents[2] / "deploy"
GRAFANA_VARIABLES = {"$instance": ".*", "$__rate_interval": "1m"}


def spawn(net: Network, command: list[str], folder: Path, path: str = os.defpath) -> subprocess.Popen[bytes]:
    with (net.folder / "spawned.log").open("ab") as log:
        process = subprocess.Popen(command, cwd=folder, env={"PATH": path}, stdout=log, stderr=log)
    net.cleanup.callback(process.wait)
    net.cleanup.callback(process.terminate)
    return process


def start_prometheus(net: Network, nodes: list[Node]) -> str:
    def job(node: Node) -> object:
        api = tomllib.loads(node.config.read_text())["api"]
        targets = [{"targets": [api["listen"]], "labels": {"job": "tallow"}}]
        return {"job_name": node.name, "authorization": {"credentials": api["read_token"]}, "static_configs": targets}

    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(DEPLOY / "alerts.yml")],
        "scrape_configs": [job(node) for node in nodes],
    }
    (net.folder / "prometheus.yml").write_text(json.dumps(config))
    address = f"{HOST}:{net.ports()}"
    spawn(
        net,
        ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", f"--web.listen-address={address}"],
        net.folder,
    )
    return f"http://{address}/api/v1"


def ask(url: str, **query: str) -> Any:
    with DIRECT.open(f"{url}?{urllib.parse.urlencode(query)}") as answer:
        return json.load(answer)["data"]


def do_business(corridor: Corridor) -> None:
    """A payment that arrives, one that the receiver rejects, and failures until some are refused as busy."""
    sender, to = corridor.sender, corridor.receiver.address
    corridor.pay("10")
    sender.pay(to.replace(".main", ".nobody"), "1")
    sender.pay_batch([{"key": os.urandom(8).hex(), "to": to, "amount": "0.01", "minimum": "99"} for _ in range(2000)])


def every_panel_has_data(net: Network) -> None:
    corridor = net.corridor("1000 USD", "130000 KES", '{"USD": "1", "KES": "0.0077"}')
    corridor.sender.must("backup", "set", net.folder / "store")
    corridor.sender.must("treasury", "set", "USD", "--min", "50000")
    api = start_prometheus(net, [corridor.sender, corridor.maker, corridor.receiver])
    text = (DEPLOY / "grafana.json").read_text()
    for variable, value in GRAFANA_VARIABLES.items():
        text = text.replace(variable, value)
    empty = {target["expr"] for panel in json.loads(text)["panels"] for target in panel.get("targets", [])}
    count = len(empty)

    def values(query: str) -> list[float]:
        return [float(series["value"][1]) for series in ask(f"{api}/query", query=query)["result"]]

    def all_have_data() -> bool:
        do_business(corridor)
        empty.difference_update([query for query in empty if any(map(math.isfinite, values(query)))])
        return not empty

    assert within(60, all_have_data), f"no data for {empty}"
    ended = "sum(tallow_payments_total)"
    assert values(f"sum(tallow_payment_seconds_count) - {ended}") == [0]
    assert values(f'sum(tallow_payments_bad_total) >= sum(tallow_payments_total{{outcome="incomplete"}}) < {ended}')

    def rules() -> list[Any]:
        return [rule for group in ask(f"{api}/rules")["groups"] for rule in group["rules"]]

    assert within(20, lambda: {rule["health"] for rule in rules()} == {"ok"}), rules()
    print(f"all {count} queries of the dashboard have data, and {len(rules())} alerts are evaluated")


def compose_starts_three_machines(net: Network) -> None:
    """Runs each service's command as the image would, in its volume and with no home, but on this machine."""
    hub = net.hub("york", "USD:2")
    layout = [f"--standby={HOST}:{net.ports()}", f"--mirror={HOST}:{net.ports()}"]
    dana = Node(net, "dana", "init", "dana", "--hub", hub.invite, *layout)
    shutil.copy(DEPLOY / "compose.yml", dana.folder)
    [entrypoint] = map(
        json.loads, re.findall(r"^ENTRYPOINT (.*)", (DEPLOY / "Containerfile").read_text(), re.MULTILINE)
    )
    assert subprocess.run([*entrypoint[:-1], "sh", "-c", "exit 6"], check=False).returncode == 0
    (net.folder / "tallow").symlink_to(net.binary)

    def up(machine: str) -> list[subprocess.Popen[bytes]]:
        (dana.folder / ".env").write_text(f"COMPOSE_PROFILES={machine}\nTALLOW_USER=1000:1000\n")
        config = subprocess.check_output([os.environ["TALLOW_COMPOSE"], "config", "--format=json"], cwd=dana.folder)
        return [
            spawn(net, entrypoint + it["command"], Path(it["volumes"][0]["source"]), f"{net.folder}:{os.defpath}")
            for it in json.loads(config)["services"].values()
        ]

    first, *_ = map(up, ["one", "two", "three"])
    need("a standby", lambda: dana.get("/v1/journal")["standby"]["can_take_over"])
    hub.deposit(dana, "70 USD")
    for process in first:
        process.terminate()
        process.wait()
    standby = dana.folder / "standby/tallow.toml"
    need("the standby to serve", lambda: "70.00" in net.run("balance", "--config", standby).out)
    print("the three profiles start a node that outlives its first machine")


subprocess.run(["promtool", "check", "rules", "--lint-fatal", DEPLOY / "alerts.yml"], check=True)
for check in (every_panel_has_data, compose_starts_three_machines):
    with network() as own:
        check(own)
