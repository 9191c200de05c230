"""STREAM orders that leave `sole_payer` out meet a crash of each node, and a connector's lost answers.

Each must complete or show its packet as in doubt. Once the operator has settled it, its account and the connector must agree with what arrived.
With --control there is no fault.
"""

from collections.abc import Callable
from decimal import Decimal

from operators import Network, Node, need, within
from wire import CONTROL, Client, Prepare, Receiver, money, pay, route, run, told

Fault = Callable[[Prepare], bytes | int]


def case(net: Network) -> tuple[bool, str, str]:
    a, b, c = net.line(3)
    receiver, armed = Receiver(), list[Fault]()

    def crash(node: Node) -> Fault:
        def fault(prepare: Prepare) -> bytes:
            answer = receiver.answer(prepare)
            node.restart()
            return answer

        return fault

    def carry(prepare: Prepare) -> bytes | int:
        if not (prepare.amount and armed):
            return receiver.answer(prepare)
        answer = armed.pop()(prepare)
        met.append(prepare.to)
        return answer

    met: list[str] = []
    connector = Client(c, "acme", carry)
    route("g.acme", connector, a)
    faults: dict[str, Fault] = {f"crash-{node.name}": crash(node) for node in (a, b, c)}
    faults |= {"lost-answer": lambda prepare: receiver.answer(prepare) and 502, "lost-packet": lambda _: 502}
    before, seen, held = a.balance(), [], True
    for name, fault in faults.items():
        need("a route", lambda: a.quote(c.address, "1"), 60)
        order = {"key": name, "amount": "20", "timeout_s": 60} | receiver.details(f"g.acme.{name}")
        del order["sole_payer"]
        armed.append(receiver.answer if CONTROL else fault)
        within(20, lambda order=order: pay(a, order, 0))
        need("the fault", lambda order=order: order["to"] in met, 60)
        within(90, lambda order=order: pay(a, order, 5)["state"] != "pending")
        first, arrived = pay(a, order, 0), money(receiver.totals[order["to"]])
        is_doubted = (first["state"], Decimal(first["in_doubt"]), a.balance(field="reserved")) == ("abandoned", 20, 20)
        is_complete = first["state"] == "complete"
        held &= is_complete if CONTROL else is_doubted or (is_complete and name.startswith("crash"))
        if is_doubted:
            verdict = "charge" if arrived else "write_off"
            a.insist("POST", f"/v1/accounts/main/payments/{name}/abandon?doubt={verdict}")
        held &= within(60, lambda: not a.balance(field="reserved"))
        last = pay(a, order, 10)
        held &= arrived <= 20 and Decimal(last["sent"]) == (20 if arrived else 0) and not Decimal(last["in_doubt"])
        # A charge says who pays, and not how much arrived.
        held &= Decimal(last["delivered"]) in ((0, arrived) if last["state"] == "abandoned" else (arrived,))
        seen.append(f"{name}: {first['state']}, then {told(last)}, where {arrived} arrived")
    held &= within(30, lambda: connector.balance() == receiver.received())
    held &= before - a.balance() == 20 * len(receiver.taken)
    return held, "true totals, and no doubt left", f"{'; '.join(seen)}; the connector has {connector.balance()}"


run(case)
