# `retire-hub` kept a deposit that was on its way back

- **Found by:** independent testing of settlement.
- **Showed as:** The hub then said that a missing account was credited.
- **Cause:** Refunds were ended like payouts.
- **Fix:** They stay owed, and go if the hub returns.
- **Test:** The script.
- **Cost:** None.
