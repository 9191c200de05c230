# A screened account was paid twice if its review was decided while the payer was down

- **Found by:** independent testing of the connectors.
- **Showed as:** It got 99.99 of a payment of 50.
- **Cause:** The decision closed the receipt, and the next one gave a total of zero, which the payer took for a lost packet.
- **Fix:** A receipt keeps the total that its sender is told, and the next one goes on from it unless the sender closed.
- **Test:** The script, and `business/release-resets-stream-total`.
- **Cost:** A receipt stores one more amount.
