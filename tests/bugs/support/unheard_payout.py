"""A payout that the hub makes, and whose answer its payer never reads."""

import os
import signal
import time

from firm import must
from operators import Hub, Node, Operator, SetupError, need, within


def pause(it: Operator) -> None:
    """Returns once all its threads have stopped."""
    it.process.send_signal(signal.SIGSTOP)
    os.waitpid(it.process.pid, os.WUNTRACED)


def pay_unheard(hub: Hub, payer: Node, payee: Node, account: str = "main") -> str:
    """Pays out 100 USD to the account of the same name, and leaves the payer paused. Returns the payout's key.

    A node has one batch under way at a time. If the hub is paused with an empty one, the payout comes too late, and is paid back.
    """
    method = f"USD@{hub.name}"
    had, before = payer.balance(account, method), payee.balance(account)

    def pay(sender: Node, to: Node, key: str) -> None:
        order = {"key": key, "method": method, "amount": "100", "to": to.key, "memo": account}
        must(sender, "POST", f"/v1/accounts/{account}/payouts", order)

    def has_arrived() -> bool:
        return payee.balance(account) == before + 100

    for key in "abcdefghij":
        pause(hub)
        pay(payer, payee, key)
        need("the debit", lambda: payer.balance(account, method) == had - 100)
        time.sleep(0.3)
        pause(payer)
        hub.process.send_signal(signal.SIGCONT)
        if within(3, has_arrived):
            return key
        payer.process.send_signal(signal.SIGCONT)
        need("the payee's credit", has_arrived)
        pay(payee, payer, key)
        need("the money to be back", lambda: payer.balance(account, method) == had)
    raise SetupError("no answer was lost")
