# A connector was reimbursed twice when the payer's node had been down for 45 s

- **Found by:** independent testing of the connectors.
- **Showed as:** It had 100 for a packet of 50.
- **Cause:** A restart gave the journalled attempt a new deadline, however old it was.
- **Fix:** That of [repeat-after-long-outage](repeat-after-long-outage.md).
- **Test:** The script.
- **Cost:** None.
