"""`retire-hub` decides all unanswered payouts one way, so if the hub paid only some, one is paid twice or never.

Amina's payout of 100 is paid just before the hub is lost, and its answer never arrives. Juma's of 200 never reaches the
hub. The operator knows both facts. Two such networks try the two answers that the command takes. With --control the hub
is lost before either is paid, and the answer is `returned`.
"""

from firm import CONTROL, must, run
from operators import need
from unheard_payout import pause, pay_unheard


def retire(net, answer):
    lima, york = (net.hub(f"{name}-{answer}", "USD:2") for name in ("lima", "york"))
    a, b = net.node(f"a-{answer}", lima, "1 USD"), net.node(f"b-{answer}", york, "1 USD")
    a.must("join", york.invite)
    method, sums = f"USD@{york.name}", {"amina": 100, "juma": 200}
    for name, amount in sums.items():
        for node, hub in ((a, lima), (b, york)):
            must(node, "PUT", f"/v1/accounts/{name}", {"method": f"USD@{hub.name}"})
        york.must("ledger", "deposit", a.invite, str(amount), "USD", "--customer", name)

    def pay_out(name):
        order = {"key": key, "method": method, "amount": str(sums[name]), "to": b.key, "memo": name}
        return must(a, "POST", f"/v1/accounts/{name}/payouts", order)["state"]

    need("the deposits", lambda: all(a.balance(name, method) == amount for name, amount in sums.items()))
    # Both use one key, so that only the account tells them apart.
    key = "home" if CONTROL else pay_unheard(york, a, b, "amina")
    if CONTROL:
        pause(york)
        pay_out("amina")
    a.stop()
    york.stop()
    a.start()
    pay_out("juma")
    a.must("retire-hub", york.name, "--payouts", answer, *([] if CONTROL else ["--paid", f"amina/{key}"]))
    has = {name: int(a.balance(name) + b.balance(name)) for name in sums}
    return has == sums, f"`{answer}` leaves them with {has}"


def case(net):
    tries = [retire(net, answer) for answer in (["returned"] if CONTROL else ["returned", "paid"])]
    return (
        any(held for held, _ in tries),
        "an answer that leaves amina 100 and juma 200",
        "; ".join(seen for _, seen in tries),
    )


run(case)
