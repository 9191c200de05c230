# A connector was credited twice for one packet

- **Found by:** independent testing of the connectors.
- **Showed as:** It was reimbursed while it still held its Fulfill, and then paid for that too.
- **Cause:** A reimbursement looked only at what had been paid, and left no trace itself.
- **Fix:** [A record of each delivery](../delivery-records.md) is paid off once, and a reimbursement waits while the packet is in flight.
- **Test:** The script.
- **Cost:** The payment may wait for the packet's expiry.
