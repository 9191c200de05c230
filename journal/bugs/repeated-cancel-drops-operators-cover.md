# Repeated cancel drops operators cover

- **Found by:** Independent testing of remittances.
- **Showed as:** After the operator's cancel with cover gets 202, the customer's own cancel undoes the cover: 19.956 of 20 USD comes back.
- **Cause:** The last cancel decided the cover.
- **Fix:** The operator's grant is recorded, and nothing undoes it.
- **Test:** `tests/bugs/remittances/repeated-cancel-drops-operators-cover.py`.
- **Cost:** None.
