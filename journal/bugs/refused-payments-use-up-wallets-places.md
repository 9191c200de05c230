# Refused payments shut a receiver's wallets to long memos, for all of the payer's node

- **Found by:** Independent testing of the API and its clients.
- **Showed as:** After 50 payments that were refused for a short balance, another customer's payment with a long memo got `busy`, for 100 minutes.
- **Cause:** The node opened the wallet's incoming payment before it checked the account. Each took one of the places that all of its customers share.
- **Fix:** The account is checked first. Payments that fail can still take places, so an address also has 10 more for clients that hold none.
- **Test:** the script of this name, and `one_client_cannot_shut_out_the_others_at_its_address_and_many_keys_shut_out_no_other_address`.
- **Cost:** One more request to the engine for each payment to a URL. An address with many keys can hold 60 places, not 50.
