"""Less arrives than was quoted once the market has moved, and a large invoice cannot be paid at all.

A firm quote is paid by the command, in a batch and from a file. Then a payment that screening turns down comes back.
"""

import json
import tomllib
import urllib.request
from decimal import Decimal
from typing import Any

from firm import call, open_account, run
from operators import DIRECT, Network, Node, need


def events_until(node: Node, last: str) -> list[Any]:
    api = tomllib.loads(node.config.read_text())["api"]
    url, token = f"http://{api['listen']}/v1/accounts/main/events?after=start", api["admin_token"]
    events = []
    with DIRECT.open(urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"}), timeout=10) as stream:
        for line in stream:
            events += [json.loads(line[5:])] if line.startswith(b"data:") else []
            if events and events[-1]["type"] == last:
                break
    return events


def case(net: Network) -> tuple[bool, str, str]:
    corridor = net.corridor("1000 USD", "18000 MXN", '{"MXN": "0.056"}')
    sender, receiver, to = corridor.sender, corridor.receiver, corridor.receiver.address
    seen: dict[str, bool] = {"no budget": "no budget" in sender.run("quote", to, "200", "USD", "--firm").err}
    net.hubs[0].must("ledger", "deposit", sender.invite, "500", "USD")
    need("a budget", lambda: sender.run("budget", "set", "500", "USD").code == 0)

    quotes = [sender.must("quote", to, "200", "USD", "--firm", "--key", key, "--json").json() for key in "abcd"]
    sender.must("quote", "--withdraw", "d")
    seen["reserved"] = sender.balance(field="reserved") == 600
    before = corridor.quote("200")
    corridor.feed.prices = '{"MXN": "0.0568"}'
    need("a move", lambda: corridor.quote("200") not in (before, None))
    sender.must("pay", to, "200", "USD", "--quote", quotes[0]["id"])
    sender.pay_batch([{"key": "batch", "to": to, "amount": "200", "quote": quotes[1]["id"]}])
    sender.pay_file(f"key,to,amount,asset,quote\nrow,{to},200,USD,{quotes[2]['id']}\n".encode())
    promised = sum(Decimal(it["delivered"]) for it in quotes[:3])
    seen["kept"] = (sender.balance(), receiver.balance()) == (9_400, 180_000 + promised)
    seen["once"] = all(sender.run("pay", to, "200", "USD", "--quote", it["id"]).code for it in quotes)
    [budget], [income] = sender.must("budget", "list", "--json").json(), sender.get("/v1/income")["methods"]
    seen["income"] = 5 < Decimal(budget["lost"]) == -Decimal(income["net_income"])
    need("books", lambda: abs(Decimal(sender.get("/v1/books")[0]["equity"]) + Decimal(budget["lost"]) - 500) < 0.02)

    _, token = open_account(sender, "empty")
    asked = {"key": "q", "to": to, "amount": "200"}
    answers = [call(sender, "POST", "/v1/accounts/empty/quotes", asked | it, token) for it in ({}, {"unfunded": True})]
    answers.append(call(sender, "POST", "/v1/accounts/empty/quotes", asked | {"unfunded": True}))
    seen["unfunded"] = [status for status, _ in answers] == [422, 403, 200]

    receiver.must("account", "screen", "main")
    invoice = receiver.must("invoice", "add", "40000", "MXN", "--json").json()["id"]
    paid = sender.must("pay", to, "2500", "USD", "--deliver", "40000", "--invoice", invoice, "--key", "i", "--json")
    need("a return", lambda: receiver.run("review", "return", paid.json()["id"]).code == 0)
    back = events_until(sender, "payment_returned")[-1]["data"]
    seen["invoice"] = back["attempts"] > 1 and receiver.get(f"/v1/accounts/main/invoices/{invoice}")["state"] == "open"
    seen["return"] = sender.balance() == 9_400 - Decimal(back["sent"]) + Decimal(back["return"]["restored"]) > 9_380
    shown = sender.run("payment", "i")
    seen["shown"] = shown.code == 3 and f"has {back['return']['restored']} USD@york back" in shown.out
    lines = [(it["kind"], it["amount"]) for it in sender.get("/v1/accounts/main/statement")["lines"]]
    seen["statement"] = lines[2:] == [("sent", "-200.00")] * 3 + [("credit", "10000.00")]
    return all(seen.values()), "each to hold", str(seen)


run(case)
