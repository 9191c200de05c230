# A STREAM packet that was credited as lost came again

- **Found by:** Independent testing of the core.
- **Showed as:** A packet of 40 was taken, and the site was lost before its Fulfill left. After the credit, the payer asked for the total, heard 0, and sent it again. The shop had 80.
- **Cause:** The STREAM receiver never read a credit for a lost receipt.
- **Fix:** The credit ends that receipt, and counts in the total that its sender hears.
- **Test:** `restores/credited-stream-packet-arrives-again`.
- **Cost:** A node that has been restored looks up one more key for each receipt that a STREAM packet reads.
- **Limit:** A sender that never asks, and sends the packet again, cannot be told from one that pays more. It has paid only once, so the operator bears its own credit of that packet.
