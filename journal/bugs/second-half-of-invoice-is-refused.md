# The second half of a shared invoice was refused

- **Found by:** independent testing of the clients.
- **Showed as:** Two payers each gave `deliver` 500 for an invoice of 1,000 KES, from USD. The first brought 500.000000124, and the second got 400, "lacks only 499.999999876".
- **Cause:** A sender rounds its last packet up to a billionth of its own asset. The receiver took that trace off only where it went over the whole invoice.
- **Fix:** It also takes it off an exact share. STREAM has no word for one, so the receiver goes by the packet's minimum: under a millionth less than what arrives, and making the connection's total a multiple of 0.001.
  Payers need no upgrade.
- **Test:** `tests/bugs/connectors/second-half-of-invoice-is-refused.py`.
- **Cost:** The node keeps the trace, which is dust and under a millionth of the packet. A share with more than three decimals, or one worth under about a thousandth of the payer's unit, can still bring a trace more.
- **Tried first:** On paper: letting the second payer off the trace, which then delivers less than its `deliver`; a new frame, which would change the condition of a packet that is in flight across an upgrade;
  the millionth alone, which would take from a payment with a tight limit the slack that its last packet needs.
