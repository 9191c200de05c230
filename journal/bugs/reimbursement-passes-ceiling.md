# A reimbursement passed a connector's ceiling, and credited a closed account

- **Found by:** independent testing of the connectors.
- **Showed as:** 100 under a ceiling of 60.
- **Cause:** A local carrier was credited with no check.
- **Fix:** Every reimbursement is a bundle, and meets the same checks. What cannot be paid stays listed.
- **Test:** The script.
- **Cost:** A payment waits while its connector is at its ceiling, and shows as `abandoned` once it is overdue.
