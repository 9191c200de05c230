# After a crash, a payment to the node's own invoice waited out its timeout

- **Found by:** [The random world](../random-world.md), in `bills`.
- **Showed as:** The node was killed just after its own receiver had declined a packet. The payment failed 30 s later, with nothing sent.
- **Cause, by reading:** A packet that the journal shows in flight may arrive until it expires, so the sender asks and waits.
- **Fix:** One for the node's own receiver arrives in the commit that sends it, or never.
- **Test:** None of its own. The seed has since moved.
- **Left:** A packet that a distant receiver declined just before the crash is still waited for.
