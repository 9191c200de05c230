# A rejection vanished on a shared browser

- **Found by:** independent testing of the console.
- **Showed as:** The asker signed in after the approver, and its payment's card was gone.
- **Cause:** A sign-out removed every card with a refusal, and anybody's Dismiss removed a card for all.
- **Fix:** A card has a mark of whoever sent it, and only that person removes it. A sign-out keeps the id of its approval, from which the card gets its words again.
- **Test:** `tests/browser/waiting.test.js`, "a rejection on a shared browser…".
- **Cost:** None.
