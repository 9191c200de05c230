# A passing lack of room ended a payment with F04

- **Found by:** independent testing of the latest fixes
- **Showed as:** After four T04s from a connector that rounds to US cents, a payment in KES ended partial.
- **Cause:** The attempt on [unmeetable-minimum-ends-t04](unmeetable-minimum-ends-t04.md) excused only a shortfall of under one of the receiver's units.
- **Fix:** That fix is undone, since these are plain use and the bugs that it mended are rare or mild.
- **Test:** `tests/bugs/connectors/narrow-packet-fails-behind-cents-connector.py`
- **Cost:** None. That bug has since been fixed in another way.
