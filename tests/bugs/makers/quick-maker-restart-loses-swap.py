"""A maker that is killed and started again at once loses a whole swap that was in flight, if the price has moved meanwhile.

The receiver is paused for a moment, so that the bundle is surely between maker and receiver when the maker is killed.
The payment is of an exact amount, as an invoice's is, and the price moves by 0.001%. With --control the price stays.
"""

import signal
import sys
import time
from decimal import Decimal

from operators import SetupError, await_departure, need, network

try:
    with network() as net:
        way = net.corridor("2000 USD", "2000 EUR", '{"EUR": "1.000"}')
        sender, maker, receiver = way.sender, way.maker, way.receiver
        need("a first payment", lambda: way.pay("1").complete)
        order = {"key": "swap", "to": receiver.address, "amount": "600", "deliver": "500", "timeout_s": 20}
        receiver.process.send_signal(signal.SIGSTOP)
        sender.api("POST", "/v1/accounts/main/payments?wait_s=0", order)
        await_departure([sender, maker, receiver], 2)
        began = time.monotonic()
        maker.process.send_signal(signal.SIGSTOP)
        receiver.process.send_signal(signal.SIGCONT)
        need("the receiver to take it", lambda: receiver.balance() > 20400, 2)
        maker.stop()
        if "--control" not in sys.argv:
            way.feed.prices = '{"EUR": "1.00001"}'
            way.feed.write()
        maker.start()
        outage = time.monotonic() - began
        if outage > 2.5:
            raise SetupError(f"the restart took {outage:.1f} s")
        payment = sender.api("POST", "/v1/accounts/main/payments?wait_s=30", order)[1]
        time.sleep(8)
        owed = Decimal(maker.lane(receiver)["counters"]["owed"])
        earned = Decimal(receiver.lane(maker)["counters"]["earned"])
        print(
            f"outage {outage:.1f} s; payment {payment['state']}, sent {payment['sent']}, delivered {payment['delivered']}"
        )
        print(
            f"expected: no drift; seen: the receiver earned {earned} EUR, the maker owes {owed}, shows a loss of "
            f"{maker.lane(receiver)['loss']}, and earned {maker.lane(sender)['counters']['earned']} USD from the sender"
        )
        sys.exit(1 if earned != owed else 0)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
