# An invoice was paid while its payer was told `failed`

- **Found by:** independent testing of the connectors.
- **Showed as:** After 45 s down the payer repeated its packet, the full invoice declined it, and that was taken for the first copy's answer.
- **Cause:** A restart gave the journalled attempt a new deadline, however old it was.
- **Fix:** That of [repeat-after-long-outage](repeat-after-long-outage.md). The payer then learns from the total that it has paid.
- **Test:** The script.
- **Cost:** None.
