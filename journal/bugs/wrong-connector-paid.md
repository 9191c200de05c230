# After a route failed over, the new connector was paid for the old one's packet

- **Found by:** independent testing of the connectors.
- **Showed as:** The one that carried 50 had nothing.
- **Cause:** The carrier was looked up in today's routes.
- **Fix:** [A record of each delivery](../delivery-records.md) names the account.
- **Test:** The script.
- **Cost:** None.
