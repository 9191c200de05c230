# Closing a lane completed a payment that had never arrived

- **Found by:** Independent testing of flights, as a dishonest neighbour.
- **Showed as:** A first hop kept a bundle of 100 and captured its hold. Once the operator had removed it, or written off its loss, the payment was `complete` and the customer was charged. The receiver had nothing, and had said so.
- **Cause:** A flight that is lost by the hub's figures was booked as one with a late Fulfill, which proves that it arrived.
- **Fix:** A payment's claim keeps the two apart. Only a Fulfill or the receiver's word charges it. The rest stays reserved as the account's `lost`, for the operator to settle.
- **Test:** `peers/closed-lane-completes-stolen-payment`.
