# A deposit that went back under the first release exited 0 after the upgrade

- **Found by:** independent testing of known issues.
- **Showed as:** The repeat said that the node had not answered, and always would.
- **Cause:** That release kept no row on a deposit's fate.
- **Fix:** The command looks in the node's statement for the refund, whose key follows from the deposit's line, and exits 3.
- **Test:** The script.
- **Cost:** A deposit that went back added to another's refund still reads `booked`, as does one at a node with another name for the hub.
