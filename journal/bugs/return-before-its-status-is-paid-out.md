# Return before its status is paid out

- **Found by:** Independent testing of remittances.
- **Showed as:** After the receiver's restore, a clerk pays out all of a remittance of 1,000 USD although its honest sender has already had 21 to 42 USD of its return.
- **Cause:** Statuses and returns had separate pauses, so money overtook its status.
- **Fix:** The receiver tells the status first. The sender takes nothing back without it, and asks for it. A restored receiver that has only pieces says so instead.
- **Test:** `tests/bugs/remittances/return-before-its-status-is-paid-out.py`.
- **Cost:** A return waits a round trip. A restored receiver of 7ee4699c cannot return pieces of a complete remittance until it is upgraded.
