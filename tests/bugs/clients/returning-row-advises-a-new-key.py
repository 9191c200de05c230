"""A file's remittance is turned down by its bureau, and its return waits for a maker that is paused. The operator looks the
row up, and does as it says. Once the maker has resumed, the file's failed rows are retried.

In the control the row is looked up after it has come back, and the advice is then to leave it to the file.
"""

from frame import run
from operators import Network, need
from remitting import Remitting


def case(net: Network, control: bool) -> tuple[bool, str]:
    it = Remitting(net)
    sender, maker = it.sender, it.way.maker
    file = f"key,to,amount,asset,payee_name\nbruno,{it.to},20,USD,Bruno Otieno\n".encode()
    options = ("--key", "may", "--account", "amina", "--atomic")
    need("the row", lambda: sender.pay_file(file, *options).code == 0, 0)
    row = lambda: sender.get("/v1/accounts/amina/payments?key=may/bruno")
    if not control:
        maker.must("maker", "pause")
    need("the return", lambda: it.clerk(row(), "returned", reason="the till is empty") < 300, 0)
    need("its status", lambda: row()["outcome"] == ("back" if control else "coming_back"))
    advice = sender.run("payment", "may/bruno", "--account", "amina").last_line
    maker.must("maker", "resume")
    if "new key" in advice and "row of a file" not in advice:
        again = ("pay", it.to, "20", "USD", "--payee-name", "Bruno Otieno", "--key", "bruno-again", *options[2:])
        sender.must(*again)
    need("the money to be back", lambda: row()["outcome"] == "back", 60)
    sender.pay_file(file, *options, "--retry-failed")
    waiting = it.receiver.get("/v1/accounts/bureau/remittances")["reviews"]
    count = sum(review["state"] == "held" for review in waiting)
    return count == 1, f"expected 1 remittance for Bruno; saw {count}, after the advice: {advice}"


run(case)
