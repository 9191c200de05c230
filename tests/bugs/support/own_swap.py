"""For a long swap from USD to EUR at 1.1, between two accounts of one node."""

import signal
import time
from decimal import Decimal

from operators import Node, need


def freeze_with_a_piece(node: Node, maker: Node) -> None:
    """Pauses the maker while it has a piece that it has not passed on. One that has come home never goes overdue."""

    def has_caught_one() -> bool:
        time.sleep(0.3)  # For what it had already sent.
        lanes = {lane["method"]: lane for lane in node.peers()[maker.name]["lanes"]}
        out, back = lanes["USD@york"], lanes["EUR@york"]
        left = Decimal(out["counters"]["owed"]) + Decimal(out["flying_out"]["value"])
        if left * Decimal("0.99") > Decimal(back["counters"]["earned"]) * Decimal("1.1"):
            return True
        # They take turns, so the node reads the maker's Fulfills, and sends more, only once it is paused again.
        node.process.send_signal(signal.SIGSTOP)
        maker.process.send_signal(signal.SIGCONT)
        time.sleep(0.15)
        maker.process.send_signal(signal.SIGSTOP)
        node.process.send_signal(signal.SIGCONT)
        return False

    maker.process.send_signal(signal.SIGSTOP)
    need("a piece that stays with the maker", has_caught_one)
