// Who is signed in. The token lasts as long as the tab, and a document only ever serves one token.

import { byId, el, show } from "./dom.js";

const [TOKEN, ACCOUNT, ACCEPTED, COMPLAINT, ID, ENDED] = [
  "token",
  "account",
  "accepted",
  "complaint",
  "session",
  "ended sessions",
].map((name) => `${name} for ${location.pathname}`);
const MAX_ENDED = 100;
/** What comes along when a token is copied from a letter or a chat. */
const PASTED = /[\p{Cf}\p{Pi}\p{Pf}„]/gu;

/** It is `undefined` once this document has been given up. */
let session = read();

/** A duplicated tab has a copy of the session, so every tab is told which have ended. */
const ended = () => localStorage.getItem(ENDED)?.split(" ") ?? [];

function leaveIfEnded() {
  if (session && ended().includes(sessionStorage.getItem(ID) ?? "")) signOut();
}

function read() {
  const token = sessionStorage.getItem(TOKEN);
  return token ? { token, account: sessionStorage.getItem(ACCOUNT) || undefined } : undefined;
}

export const token = () => session?.token;

/** The account whose own token is signed in. An operator has none. */
export const customer = () => session?.account;

/** The node's name for an operator's token, such as `ann` or `(admin)`. It is empty for a customer. */
export let caller = "";

/** @param {string} name */
export const noteCaller = (name) => void (caller = name);

/** Until the server has taken the token, nothing that the browser has stored may be shown. */
export const isAccepted = () => !!session && !!sessionStorage.getItem(ACCEPTED);

export const noteAccepted = () => session && sessionStorage.setItem(ACCEPTED, "yes");

/** The next document comes from the server, which may be slow, so this one is emptied first. */
function giveUpDocument() {
  session = undefined;
  document.body = el("body", el("p.empty", "Waiting for the server…"));
}

/** Whoever keeps something of a session outside the document listens for `signout`. @param {string} [complaint] */
export function signOut(complaint = "") {
  if (isAccepted()) dispatchEvent(new Event("signout"));
  const id = isAccepted() && sessionStorage.getItem(ID);
  for (const name of [TOKEN, ACCOUNT, ACCEPTED, ID]) sessionStorage.removeItem(name);
  sessionStorage.setItem(COMPLAINT, complaint);
  giveUpDocument();
  location.reload();
  if (id) localStorage.setItem(ENDED, [...new Set([...ended(), id])].slice(-MAX_ENDED).join(" "));
}

export const refuseToken = () =>
  session && signOut(`That token does not open ${customer() ? "that account" : "this page"}.`);

/** @param {string} typed @param {string} account */
function signIn(typed, account) {
  const isUsed = !!session;
  if (isUsed) signOut();
  sessionStorage.setItem(TOKEN, typed.replace(PASTED, "").trim());
  sessionStorage.setItem(ACCOUNT, account.trim());
  sessionStorage.setItem(ID, String(crypto.getRandomValues(new BigUint64Array(1))));
  if (!isUsed) session = read();
}

/** A link may carry the token in its fragment, which no server sees. It is taken out of the address at once. */
function takeTokenFromLink() {
  const link = new URLSearchParams(location.hash.slice(1));
  const linked = link.get("token");
  if (!linked) return;
  history.replaceState(null, "", location.pathname);
  signIn(linked, link.get("account") ?? "");
}

/** @param {string | null} complaint */
export function askForToken(complaint) {
  show(byId("complaint"), complaint);
  if (!byId("sign-in").hidden) return;
  byId("sign-in").hidden = false;
  byId("token").focus();
}

/** @param {() => void} onSignIn */
export function startSession(onSignIn) {
  const form = /** @type {HTMLFormElement} */ (byId("sign-in"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const [typed, account] = [byId("token"), byId("owner")].map(
      (it) => /** @type {HTMLInputElement | null} */ (it)?.value ?? "",
    );
    form.reset();
    signIn(typed, account);
    onSignIn();
  });
  byId("sign-out").addEventListener("click", () => signOut());
  addEventListener("hashchange", takeTokenFromLink);
  // Back may bring this document out of the browser's cache after someone else has signed in.
  addEventListener("pagehide", giveUpDocument);
  addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
  const complaint = sessionStorage.getItem(COMPLAINT);
  sessionStorage.removeItem(COMPLAINT);
  addEventListener("storage", leaveIfEnded);
  leaveIfEnded();
  takeTokenFromLink();
  if (!sessionStorage.getItem(TOKEN)) askForToken(complaint);
}
