# After a connector's outage, an honest account was shut out of its node

- **Found by:** Independent testing of the fix of [five-accounts-shut-connector-for-a-lane](five-accounts-shut-connector-for-a-lane.md), which caused it.
- **Showed as:** One account left 5,000 unclear packets, and then another 2,000. The first still got T05 40 s after the connector was back, and by the code would have for 45 minutes.
- **Cause:** Its share shrank after it had been used, so it could send nothing by which to be forgiven.
- **Fix:** Each packet that an account is forgiven frees a place for it, up to 16, whatever its share has become.
- **Test:** The script, and `exits::what_others_leave_later_does_not_shut_an_account_out_once_the_connector_is_back`.
- **Cost:** None.
