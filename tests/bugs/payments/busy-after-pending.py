"""The repeat of a payment that is complete gets 429 `busy`, which says that nothing was sent, if the node stalls for 0.7 s.

Eight clients repeat one request while the node is paused a few times. With --control it is not paused.
"""

import signal
import sys
import threading
import time
from collections import Counter

from operators import SetupError, network

try:
    with network() as net:
        a, b = net.line(2)
        order, answers, done = {"key": "rent", "to": b.address, "amount": "40"}, Counter(), threading.Event()
        if a.api("POST", "/v1/accounts/main/payments", order)[1].get("state") != "complete":
            raise SetupError("the payment did not complete")

        def repeat():
            while not done.is_set():
                answers.update(
                    row.get("payment", {}).get("state") or row["error"]["code"] for row in a.pay_batch([order] * 500)
                )

        clients = [threading.Thread(target=repeat) for _ in range(8)]
        for client in clients:
            client.start()
        for _ in range(40):
            time.sleep(0.1)
            if "--control" not in sys.argv and not answers["busy"]:
                a.process.send_signal(signal.SIGSTOP)
                time.sleep(0.7)
                a.process.send_signal(signal.SIGCONT)
        done.set()
        for client in clients:
            client.join()
        print(f"expected: every repeat gives `complete`; seen: {dict(answers)}")
        sys.exit(1 if answers["busy"] else 0)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
