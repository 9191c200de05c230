# The store is one place, and its answers are not proof

Retention had every copy drop the archive that the store held, so one loss took confirmed history. Keeping the retained days would only have put that off. Now every copy keeps the archive, and retention moves only rows, which can be made again.

Rows lie at the same offsets in every index of one archive. So a running node builds a second index in the background, copies the lost rows from it, and stores a new edition. It needs no restart, and no state for "gone".

That costs about 190 bytes a payment at each copy. A start on an empty disk takes as long as without retention. Floors that 7ee4699c recorded are still read, and any restore fetches their archive back.

The library's S3 client took any 404 for absence and any page for a listing, and hid the store's reason. Tallow now makes its four calls itself, and the library signs them.

The end of a listing is proven by an object that sorts last. It is not signed, since a store that lies on purpose could show a signed one just as well. A folder needs none: reading it either ends or fails.

The journal does not name its store, since a standby of 7ee4699c could not read that field. `backup set` marks an empty store as new instead.
