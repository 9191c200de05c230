# A relay's refusal for a stalled journal abandoned a payment

- **Found by:** independent testing of the faults that the journal admitted.
- **Showed as:** A packet that went nowhere was in doubt at a receiver with no total.
- **Cause:** Every T00 counted as an unknown outcome.
- **Fix:** At a receiver with no total, only a T00 from beyond the last node does. The mesh's own is a refusal at admission.
- **Test:** The script.
- **Cost:** A relay that understates a Reject's distance is believed, as one that changes its code is.
- **Tried first:** the same for every receiver. Behind such a relay, one with a total was paid many times.
