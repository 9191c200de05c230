# A signed-out customer's payment was shown to the next person

- **Found by:** independent testing of the console.
- **Showed as:** Her card appeared for a token that was never accepted, and Back showed her form and outcome under another customer's name.
- **Cause:** Any error but a 401 opened the page, local storage kept whole orders, and the back/forward cache kept the document.
- **Fix:** Nothing is shown until the node has accepted the token. A document serves one token, and is emptied at a sign-out and when it is left. A sign-out cuts each stored payment to its key, its time and a mark of its account.
- **Test:** `tests/browser/sessions.test.js`.
- **Cost:** *Send again* is not offered after a sign-out. Someone who reads the browser's storage can test a guessed name against the mark. A tab that is closed without signing out leaves its open payments stored, but not shown.
