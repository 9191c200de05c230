# A connector at a direct peer of the last release waits for the payer's operator

**Still open.**

- **Found by:** A second reading of [changed checks](../changed-checks-3.md).
- **Shows as:** After a lost answer the receiver has 50 and the connector nothing, and the payment stays pending. The connector is paid once its node upgrades, or the payer's operator charges the payment.
- **Cause:** [Every reimbursement is sealed](old-announcement-bares-reimbursement.md), since a relay could keep one in the clear, and 4724764 cannot open it. That applies to a direct peer too, where no relay is in the way.
- **Not tried:** Sending it in the clear over a route of one lane. An old node would pay a repeat too, so it could go only once.
- **Test:** `connectors/old-peers-connector-waits-for-operator`, which is expected to fail.
