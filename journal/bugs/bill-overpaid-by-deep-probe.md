# A bill was overpaid when the payer's limit was generous

- **Found by:** independent testing of the clients.
- **Showed as:** 18.25 EUR for a bill of 18.00, with no price move.
- **Cause:** The probe carried the whole limit, and so met worse rungs of the maker's ladder than the packet that was sized from it.
- **Fix:** Across a conversion, a last packet that is smaller than the one that showed the rate is first sent as a probe, until its size stays.
- **Test:** `connectors/bill-overpaid-by-deep-probe`.
- **Cost:** One more round trip for such a bill, and a few on a steep ladder.
