"""A credit, a payout, a payment and a refund wait for approval in the backup, and a restore loses their approvals.

Each repeat of an approval must book its request, though the site has a new admin token. Of the other requests, nothing may
move or be offered to an approver, and the finish must cancel all but the one that its clerk has asked for again.
"""

from firm import call, open_account, pay
from frame import run
from operators import Network, carries, need
from restores import back_up_once, restore_site
from staffed import staff, waiting


def case(net: Network, _: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    (shop, _token), (bruno, _token) = open_account(a, "shop", "500"), open_account(b, "bruno")
    need("the sale", lambda: pay(b, "main", "sale", shop, "4")["state"] == "complete")
    sale = pay(b, "main", "sale", shop, "4")["id"]
    tom, ann = staff(a)

    def credit(key: str) -> str:
        return tom.ask("deposit", "1000", "USD", "-a", "shop", "--key", key)

    def ask_as_admin(kind: str, order: dict[str, str]) -> str:
        return str(call(a, "POST", f"/v1/accounts/shop/{kind}", order)[1]["error"]["approval"]["id"])

    lost = [
        credit("cash"),
        tom.ask("refund", sale, "-a", "shop", "--to", b.address),
        ask_as_admin("payouts", {"key": "out", "amount": "10", "to": b.key, "memo": "bruno"}),
        ask_as_admin("payments", {"key": "rent", "amount": "100", "to": bruno}),
    ]
    credit("wanted")
    dropped, setting = credit("dropped"), a.run("policy", "off").last_line.split()[-1]
    back_up_once(a)
    ann.expect(0, "approve", *lost)
    need("the lost window", lambda: (a.balance("shop"), b.balance("bruno")) == (1390, 110))
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)
    a.stop()
    a.start()
    need("the link", lambda: carries(a, b), 60)

    at_first = (a.balance("shop"), waiting(a), [ann.run("approve", *it, setting).code for it in ([], ["--again"])])
    plain = ([ann.run("approve", it).code for it in lost], a.balance("shop"), a.balance("shop", field="reserved"))
    if plain != ([3] * len(lost), 504, 0):
        return False, f"a plain approval must be refused and move nothing; saw {plain}"
    repeat = ann.run("approve", "--again", *lost)
    if repeat.code == 0:
        need("the repeats", lambda: a.balance("shop") <= 1390)
    anew = credit("wanted")
    a.must("restore", "--finish")
    listed = [it["id"] for it in waiting(a)]
    late = [ann.run("approve", *word, dropped).code for word in ([], ["--again"])]
    seen = (at_first, repeat.code, late, listed, a.balance("shop"), b.balance("bruno"))
    expected = ((504, [], [3, 3]), 0, [3, 3], [anew], 1390, 110)
    return seen == expected, f"expected {expected}; saw {seen}, and the repeat said {repeat.err[:200]!r}"


run(case)
