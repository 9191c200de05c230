"""The read token, and tokens whose roles have nothing to do with people, read birth dates and identity numbers.

Each token reads every route of the OpenAPI document at both ends of a remittance, and the exports. With --changes it
reads the answers to its own requests, and points a webhook at a server of its own. With --control nobody is named.
"""

import http.client
import json
import re
import sys
import tomllib
from contextlib import suppress
from itertools import product
from typing import Any

from firm import CONTROL, call, must, open_account, run
from operators import Network, Node, need
from staffed import Person

PAYER = {
    "name": "Zqx Payer",
    "address": "Zqx Street",
    "country": "Zqx",
    "date_of_birth": "zqx-born",
    "identifier": "zqx-passport",
}
PAYEE = {"name": "Zqx Payee", "account": "zqx-wallet"}
PEOPLE = {"payee": {"name": "Nobody"}} if CONTROL else {"payer": PAYER, "payee": PAYEE}
WEBHOOK = '[webhooks.{}]\nurl = "{}"\nsecret = "0123456789abcdef"'
# Where a token with the role must find them.
SHOWN = ["/events?", "/history", "/statement", "/transactions", "/reviews", "/remittances", "/webhooks", "/approvals"]


def read(node: Node, path: str, token: str) -> str:
    """The first part of a stream has all its events."""
    connection = http.client.HTTPConnection(tomllib.loads(node.config.read_text())["api"]["listen"], timeout=100)
    try:
        connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
        answer = connection.getresponse()
        if answer.headers["Content-Type"] != "text/event-stream":
            return answer.read().decode()
        assert connection.sock
        connection.sock.settimeout(0.3)
        text = b""
        with suppress(TimeoutError):
            while part := answer.read1():
                text += part
        return text.decode()
    finally:
        connection.close()


def paths(node: Node, values: dict[str, list[str]]) -> list[str]:
    found = []
    for path, item in node.get("/v1/openapi.json")["paths"].items():
        names = re.findall(r"{(\w+)}", path)
        if "get" in item and not path.endswith("/btp"):
            query = "?after=start" if path.endswith("/events") else ""
            for choice in product(*(values.get(name, ["x"]) for name in names)):
                found.append(path.format(**dict(zip(names, choice, strict=True))) + query)
    return found


def tokens(node: Node) -> dict[str, str]:
    roles = ["feed", "payments,accounts,treasury", "approver", "personal"]
    made = {role: Person(node).hired(f"t{number}", role).token for number, role in enumerate(roles)}
    usual = node.must("token", "add", "usual", "--json").json()["token"]
    return made | {"usual": usual, "read": tomllib.loads(node.config.read_text())["api"]["read_token"]}


def names_someone(text: object) -> bool:
    return "zqx" in str(text).lower()


def by_changes(net: Network, a: Node, b: Node, to: str, ids: list[str]) -> list[str]:
    clerk, till = (Person(node).hired("clerk", "payments,accounts,treasury") for node in (a, b))
    again = {"key": "again", "to": to, "amount": "1", "repeat_check": {}}
    step = {"id": ids[0], "take": {"key": "till"}}
    answers: dict[str, Any] = {
        "a possible repeat": clerk.api("POST", "/v1/accounts/amina/payments", again),
        "a refresh": clerk.api("POST", "/v1/accounts/amina/payments/k0/refresh"),
        "a release": till.api("POST", f"/v1/accounts/held/reviews/{ids[1]}/release", {}),
        "a take": till.api("POST", f"/v1/accounts/bureau/remittances/{ids[0]}/take", {"key": "till"}),
        "a batch": call(b, "POST", "/v1/accounts/bureau/batches/remittances", step, till.token),
        "a cancel": clerk.api("POST", "/v1/accounts/amina/payments/k2/cancel"),
    }
    file = net.folder / "hooked.toml"
    file.write_text(clerk.expect(0, "settings", "export").out + WEBHOOK.format("own", net.serve(lambda _: 204)))
    is_hooked = clerk.run("settings", "apply", file).code == 0 and not CONTROL
    return [what for what, answer in answers.items() if names_someone(answer)] + ["a webhook"] * is_hooked


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    _, own = open_account(a, "amina", "100")
    accounts = {name: open_account(b, name)[0] for name in ("bureau", "held", "plain")}
    b.must("account", "pays-out", "bureau")
    b.must("account", "screen", "held")
    b.must("account", "holder", "plain", "Nobody" if CONTROL else "Zqx Holder")
    ids = []
    for number, to in enumerate(accounts.values()):
        order = {"key": f"k{number}", "to": to, "amount": "1", "mode": "atomic"} | PEOPLE
        ids.append(must(a, "POST", "/v1/accounts/amina/payments", order)["id"])
    if "--changes" in sys.argv:
        leaks = by_changes(net, a, b, accounts["bureau"], ids)
        return not leaks, "no detail without the role personal", f"leaks by {leaks}"

    staff = {node: tokens(node) for node in (a, b)}
    for node in (a, b):
        node.add_settings(WEBHOOK.format("shop", net.serve(lambda _: 404)))
        need("refused events", lambda node=node: node.get("/v1/webhooks")["shop"]["refused"] >= 4, 60)
    a.must("policy", "set")
    waits = {"key": "waits", "to": accounts["plain"], "amount": "2", "mode": "atomic"} | PEOPLE
    ids.append(a.api("POST", "/v1/accounts/amina/payments", waits)[1]["error"]["approval"]["id"])

    leaks, shown = [], []
    for node, names in ((a, ["amina"]), (b, list(accounts))):
        routes = paths(node, {"account": names, "key": ["k0", "k2", "waits"], "id": ids})
        routes.append(f"/v1/accounts/{names[0]}/quote?to={accounts['plain']}&amount=1&payee_name=Z%20Holder")
        for role, token in staff[node].items():
            found = [path for path in routes if names_someone(read(node, path, token))]
            commands = [["export", "transactions"], ["review", "list"], ["history", "--account", names[0]]]
            found += [str(it) for it in commands if names_someone(node.run(*it, "--token", token))]
            if json.loads(read(node, f"/v1/accounts/{names[0]}/history?search=zqx", token))["entries"]:
                found.append("a search")
            if role == "personal":
                shown += found
            # An approver is shown whom a payment is for, and a payer is told a name that it has nearly got.
            allowed = {"approver": "/approvals", "payments,accounts,treasury": "/quote?", "usual": "/quote?"}
            leaks += [f"{role}: {it}" for it in found if role != "personal" and allowed.get(role, " ?") not in it]
    missing = [part for part in SHOWN if not any(part in path for path in shown)]
    missing += ["the account's own token"] * (not names_someone(read(a, "/v1/accounts/amina/payments/k0", own)))
    held = not leaks and (CONTROL or not missing)
    return held, "details for the role personal alone", f"{len(leaks)} leaks {leaks[:5]}, and none in {missing}"


run(case)
