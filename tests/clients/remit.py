"""Runs examples/backend.py at both ends of a corridor, while the market moves, the maker pauses and each end is killed."""

import json
import os
import subprocess
import sys
import time
import tomllib
from decimal import Decimal
from pathlib import Path

from operators import Corridor, Network, Node, need

EXAMPLE = Path(__file__).resolve().parents[2] / "examples" / "backend.py"
FUNDS, TOKEN = Decimal(12_000), "the-token-of-the-firm-0123456789abcdef"


def backend(node: Node, clients: Path, *arguments: str) -> subprocess.Popen[str]:
    url = f"http://{tomllib.loads(node.config.read_text())['api']['listen']}"
    own = {"TALLOW_URL": url, "TALLOW_ACCOUNT": "firm", "TALLOW_TOKEN": TOKEN, "PYTHONPATH": clients, "NO_PROXY": "*"}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    process = subprocess.Popen([sys.executable, EXAMPLE, *arguments], cwd=node.folder, env=os.environ | own, **pipes)
    node.net.cleanup.callback(process.wait)
    node.net.cleanup.callback(process.kill)
    return process


def set_up(net: Network) -> Corridor:
    """Its holds are so small that a payment of 10,000 takes a hundred pieces."""
    way = net.corridor("100 USD", "500000 KES", '{"KES": "0.008"}', position_limits={"USD": "50000", "KES": "5000000"})
    net.hubs[0].must("ledger", "deposit", way.sender.invite, "20000", "USD")
    for node, method in ((way.sender, "USD@york"), (way.receiver, "KES@york")):
        node.put("/v1/accounts/firm", {"method": method, "token": TOKEN})
    way.sender.must("deposit", str(FUNDS), "USD", "--account", "firm")
    way.sender.must("account", "fee", "firm", "--fixed", "2 USD")
    need(
        "a budget",
        lambda: way.sender.api("PUT", "/v1/budgets/USD@york", {"amount": "2000", "margin_ppm": 1000})[0] == 200,
    )
    way.receiver.must("account", "pays-out", "firm")
    return way


def check_example(net: Network, clients: Path) -> None:
    way = set_up(net)
    sender, receiver, to = way.sender, way.receiver, way.receiver.get("/v1/accounts/firm")["address"]
    clerk = backend(receiver, clients, "pay-out")
    bruno = ("--payee-name", "Bruno Otieno", "--payee-account", "+254700000001")
    need("the backend to answer checks", lambda: sender.run("check", to, *bruno).code == 0, 60)

    def disclose(key: str, amount: str, name: str, wallet: str, check: str) -> tuple[subprocess.Popen[str], Decimal]:
        process = backend(sender, clients, "send", key, to, amount, name, wallet)
        checked, price = process.stdout.readline(), process.stdout.readline()
        assert checked.strip().endswith(check), checked
        return process, Decimal(price.split()[-1].rstrip("?"))

    process, promised = disclose("large", "10000", "Bruno Oteino", "+254700000001", "close Bruno Otieno")
    before, way.feed.prices = way.quote("10"), '{"KES": "0.00804"}'
    need("the market to move", lambda: (way.quote("10") or before) < before * Decimal("0.996"))
    print("yes", file=process.stdin, flush=True)
    path, deadline = "/v1/accounts/firm/payments/large", time.monotonic() + 60
    while Decimal(sender.api("GET", path)[1].get("sent", 0)) < 500:
        assert time.monotonic() < deadline, sender.api("GET", path)
    assert way.maker.insist("POST", "/v1/maker/adjustments", "pause")[0] < 300
    for node in (sender, receiver):
        node.restart()
    seen = (sender.get(path)["state"], receiver.balance("firm"), receiver.balance("firm", field="held"))
    assert seen == ("pending", 0, 0), f"midway: {seen}"
    way.maker.insist("POST", "/v1/maker/adjustments", "resume")
    story = process.communicate(timeout=240)[0]
    assert story.endswith(f"paid_out with {promised} delivered\n") and way.maker.get("/v1/status")["id"] in story, story
    assert Decimal(sender.get("/v1/budgets")[0]["lost"]) > 0, "the market's move was the operator's loss"

    [file] = sender.folder.glob("receipt-*.json")
    receipt = net.must("verify", file, "--json").json()
    assert (receipt["state"], Decimal(receipt["amount"]), receipt["to"]) == ("paid_out", promised, to), receipt
    file.write_text(json.dumps(receipt | {"note": "another payout"}))
    assert "forged" in net.run("verify", file).err

    story = disclose("closed", "50", "Juma Kamau", "+254700000002", "match")[0].communicate("yes\n", timeout=120)[0]
    assert story.endswith("returned with 50.00 back\n"), story
    clerk.kill()
    assert clerk.stdout.read() == f"Paid {promised} to +254700000001\n"
    assert (sender.balance("firm"), receiver.balance("firm")) == (FUNDS - 10_000, promised)
    print(f"the example paid out the {promised} KES that it had disclosed, and returned all of another remittance")
