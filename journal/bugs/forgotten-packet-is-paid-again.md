# A connector was paid twice once 16,384 later packets had been paid

- **Found by:** independent testing of the faults that the journal admitted.
- **Showed as:** 116.49 for 66.495 delivered.
- **Cause:** The node remembered who was paid, so forgetting paid again.
- **Fix:** [A record of each delivery](../delivery-records.md) says who is owed. With none, nothing is paid.
- **Test:** The script.
- **Cost:** None.
