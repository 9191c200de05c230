# A charge that was run again left the connector unpaid

- **Found by:** independent testing of the clients.
- **Showed as:** With the last node down, `--abandon --charge` exited 4. Run again, it charged the customer 50, which the payer's node kept.
- **Cause:** A charge while a reimbursement was on offer was the way to end the offers, and a repeat looked the same.
- **Fix:** Such a charge waits as the first did. Only a write-off stops the offers.
- **Test:** `connectors/repeated-charge-leaves-connector-unpaid`, `outside::doubt::a_charge_that_is_repeated_still_pays_the_connector`.
- **Cost:** If the last node never returns, the amount stays reserved until it is written off.
