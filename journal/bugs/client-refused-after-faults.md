# One node's ILP client could not reach another's after the faults had ended

**Still open.**

- **Found by:** The long checker, upgrading from the first release, with seed 2030 for 300 s at a rate of 50.
- **Shows as:** All 451 packets from one node's client to another's got T04 for 120 s. Payments between the two completed, the sender had money, and its lanes had credit and no drift. Every check of money held.
- **Cause:** Not traced. The record does not keep a Reject's message. The three other forms passed on the same build.
- **Not tried:** Recording the messages, and then looking at the room to relay and at the limit on what one lane leaves unpaid at a client.
- **Test:** None shows it at will.
