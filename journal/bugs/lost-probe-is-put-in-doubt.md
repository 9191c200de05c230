# One lost answer to a rate probe abandoned a payment

- **Found by:** independent testing against other projects' bug reports.
- **Showed as:** 90 were in doubt for a bill of 12.34.
- **Cause:** The probe was treated as any packet with money, and had a true condition.
- **Fix:** Nothing fulfils a probe's condition, and it is sent again without a question, after a restart too.
- **Test:** `outside::doubt::a_lost_probe_is_sent_again`.
- **Cost:** None.
