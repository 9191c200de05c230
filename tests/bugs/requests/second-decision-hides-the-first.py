"""A payroll runs out of money. A second approver approves the rest, and then rejects it. The control's is paid whole."""

import json

from frame import run
from operators import Network, need
from staffed import Person, staff, waiting


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    a.open_account("bakery", "USD")
    a.must("deposit", "200" if control else "100", "USD", "--account", "bakery")
    bob = Person(a).hired("bob", "approver")
    tom, ann = staff(a)
    for row in range(3):
        tom.ask("pay", b.address, "60", "USD", "--key", f"may/{row}", "--account", "bakery")
    payroll = waiting(a)[0]["id"]
    ann.expect(0, "approve", payroll)
    for decision in ["approve"] if control else ["approve", "reject"]:
        need("the rest to wait again", lambda: control or [it["id"] for it in waiting(a)] == [payroll])
        bob.expect(0, decision, payroll)
    actions = json.dumps(a.get("/v1/actions"))
    counts = [actions.count(f"approved by {name} as") for name in ("ann", "bob")]
    details = a.get(f"/v1/approvals/{payroll}")["details"]
    held = counts == [1, 0] if control else counts == [1, 1] and "left unpaid" in details[0]
    return held, f"expected an action for each approval, and an entry that tells of them; saw {counts} and {details[0]}"


run(case)
