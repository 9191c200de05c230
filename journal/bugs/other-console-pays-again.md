# A standby's console offered a pending payment again

- **Found by:** Reading the console's code.
- **Showed as:** A second browser context gave a quote and a Pay button for a payment that was pending. A standby's console is in the same place after a takeover.
- **Cause:** Only local storage knew of the payment, and each origin has its own.
- **Fix:** Before it shows a quote, the console asks the node for a pending payment of the same amount to the same receiver. One that has ended is only in the history.
- **Test:** The browser test "a console that did not send a pending payment does not offer it again".
- **Cost:** One more request for each quote, and each 1,000 pending payments. Two equal payments that are both meant must go one after the other.
