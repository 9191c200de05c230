"""A node and a hub reject requests of each kind under 7ee4699c. Some keys are then asked for again, and one is paid.

After the upgrade the allowances have room for all. The control has fewer decisions than the list of recent ones holds.
"""

import itertools

from frame import run
from long_history import pay_all
from operators import Network, need
from releases import on_released, upgrade
from staffed import Person, staff


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net):
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "5000 USD")
        shop, bulk = (a.open_account(name, "USD") for name in ("shop", "bulk"))
        pay_all(a, bulk, range(1 if control else 8_000))
        tom, ann = staff(a)
        payee = net.node("b", hub, "1 USD").get("/v1/status")["key"]
        orders = [
            ("pay", shop, "7", "USD", "--key", 'a "key" \\ é'),
            ("deposit", "7", "USD", "--account", "shop", "--key", "cash"),
            ("payout", payee, "7", "USD", "--key", "out"),
            ("withdraw", "7", "USD", "--key", "capital"),
        ]
        paid, waits = (("pay", shop, "1", "USD", "--key", key) for key in ("paid", "waits"))
        early = [(*order[:-1], f"early {order[-1]}") for order in orders]
        for order in [*orders, *early, paid, waits]:
            ann.expect(0, "reject", tom.ask(*order))
        ann.expect(0, "approve", tom.ask(*paid))
        later = tom.ask(*waits)
        row = f"key,to,amount,asset\nann,{shop},7,USD\n".encode()
        early_row = row.replace(b",7,", b",8,")
        a.pay_file(row, "--key", "may")
        a.pay_file(early_row, "--key", "april")
        ann.expect(0, "reject", *(it["id"] for it in a.get("/v1/approvals")["waiting"] if it["id"] != later))

        judge = Person(a)
        hub.must("ledger", "token", "add", "ann", "--role", "approver", "--hash", judge.hash)
        hub.must("ledger", "policy", "set")

        def decide(verb: str, *order: str) -> None:
            hub.must("ledger", verb, hub.run("ledger", *order).last_line.split()[-1], "--token", judge.token)

        invite = a.must("invite").last_line
        deposit = ("deposit", invite, "7", "USD", "--key")
        decide("reject", *deposit, "wire")
        decide("reject", *deposit, "early")
        for number in range(0 if control else 55):
            ann.expect(0, "reject", tom.ask("pay", shop, "1", "USD", "--key", f"other{number}"))
            decide("reject", *deposit, f"other{number}")
    for owner in (hub, a):
        upgrade(owner)
        need("the start", owner.ready)
    ann.expect(0, "approve", a.run("policy", "set", "--move", "99 USD", "--credit", "99 USD").last_line.split()[-1])
    decide("approve", "policy", "set", "--credit", "99 USD")
    # While the old rejections are still being read, each of these may wait instead.
    before = a.balance(), a.balance(field="reserved"), a.balance("shop")
    codes = {tom.run(*order).code for order in early} | {hub.run("ledger", *deposit, "early").code}
    codes.add(a.pay_file(early_row, "--key", "april", "--retry-failed").code)
    after = a.balance(), a.balance(field="reserved"), a.balance("shop")
    if not codes <= {3, 7} or after != before:
        return (
            False,
            f"expected each early repeat to be refused or to wait; saw the exits {codes}, {before} and {after}",
        )
    keys = (f"probe{number}" for number in itertools.count())
    need("the node's reading", lambda: tom.run("pay", bulk, "0.01", "USD", "--key", next(keys)).code == 0)
    need(
        "the hub's reading", lambda: hub.run("ledger", "deposit", invite, "0.01", "USD", "--key", next(keys)).code == 0
    )
    seen = []
    for _ in range(2):
        seen.append([tom.run(*order).code for order in [*orders, paid, ("pay", shop, "2", "USD", "--key", "new")]])
        seen[-1] += [hub.run("ledger", *deposit, key).code for key in ("wire", "new")]
        seen[-1] += [a.pay_file(row, "--key", "may", "--retry-failed").code]
        a.restart()
    ann.expect(0, "approve", later)
    need("the approved payment", lambda: tom.run(*waits).code == 0)
    expected = [[3, 3, 3, 3, 0, 0, 3, 0, 7]] * 2, 4
    return (seen, a.balance("shop")) == expected, f"expected {expected}; saw {seen, a.balance('shop')}"


run(case)
