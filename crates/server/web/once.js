// Requests that count once for each key, and whose answer may be lost.
//
// Each is stored before it is sent. Until the node has answered it, every tab of the same person offers that request and
// no other. Signing out leaves only its key, by which the node can say whether it was done.

import { Awaiting, explain, IN_TRANSIT_MS, Refused, Rejected } from "./client.js";
import { ask, inform, newKey } from "./dialog.js";
import { button, el, facts } from "./dom.js";
import { when } from "./format.js";
import { caller } from "./session.js";

/** @typedef {{ key: string, sentAt: number, edits?: Record<string, string> }} Sent */

const ownPrefix = () => `request from ${location.pathname} by ${caller}: `;

/** @param {string} place @returns {Sent | null} */
const load = (place) => JSON.parse(localStorage.getItem(place) ?? "null");

addEventListener("signout", () => {
  for (const place of Object.keys(localStorage).filter((it) => it.startsWith(ownPrefix())))
    localStorage.setItem(place, JSON.stringify({ ...load(place), edits: undefined }));
});

/**
 * @param {import("./dialog.js").Question} question Its title names it in the storage.
 * @param {(request: Record<string, string>) => Promise<unknown>} send Gets the edits, and a `key` unless one was typed.
 * @param {(sent: Sent) => Promise<boolean>} isDone
 */
export function askOnce({ title, ...question }, send, isDone) {
  const place = ownPrefix() + title;
  /** @param {Sent} sent */
  const forget = ({ key }) => load(place)?.key === key && localStorage.removeItem(place);

  /** @param {string} key @param {Record<string, string>} edits */
  async function settle(key, edits) {
    const [sent, stored] = [{ key, edits, sentAt: Date.now() }, load(place)];
    try {
      if (!stored || stored.key === key) localStorage.setItem(place, JSON.stringify(sent));
    } catch {
      throw new Refused(0, "the browser cannot store the request's key");
    }
    try {
      await send({ ...edits, key });
      forget(sent);
    } catch (error) {
      // These refusals come before the node has looked at the key.
      const isAnswer =
        error instanceof Refused &&
        error.status < 500 &&
        (!stored ||
          error instanceof Awaiting ||
          error instanceof Rejected ||
          ![401, 403, 408, 429].includes(error.status));
      if (!isAnswer) return askAgain(sent, `: ${explain(error)}`);
      forget(sent);
      throw error;
    }
  }

  /** @param {Sent} sent @param {string} [why] */
  function askAgain(sent, why = "") {
    const { key, edits } = sent;
    if (!edits) return askToDiscard(sent);
    const discard = button("Discard it", "discard", key);
    discard.addEventListener("click", () => askToDiscard(sent));
    const subject = [
      el("p.warn", `This was sent, and may have been done${why}.`),
      facts((question.fields ?? []).map(({ name, label }) => [label, edits[name] && el("bdi", edits[name])])),
      el("p", discard),
    ];
    const text = "Sending it again cannot count it twice. Do that, or discard it, before you enter another.";
    ask({ title, subject, text, verb: "Send again" }, () => settle(key, edits));
  }

  /** @param {Sent} sent */
  function askToDiscard(sent) {
    const subject = [
      facts([
        ["Sent earlier", when(sent.sentAt)],
        ["Key", el("bdi", sent.key)],
      ]),
    ];
    const text = "Its answer never came. It is discarded only if the node has no record of it.";
    ask({ title, subject, text, verb: "Discard" }, async () => {
      // Another tab may have sent it again.
      const [askedAt, settledAt] = [Date.now(), (load(place) ?? sent).sentAt + IN_TRANSIT_MS];
      const wasDone = await isDone(sent);
      if (!wasDone && askedAt < settledAt)
        throw new Refused(409, `it may still be on its way, so discard it after ${when(settledAt)}`);
      forget(sent);
      const outcome = wasDone
        ? el("p.warn", "It did arrive, and has been recorded. Do not enter it again.")
        : el(
            "p",
            "It has not been recorded, and is discarded. If it waits for approval, the Approvals page lists it.",
          );
      inform(title, ...subject, outcome);
    });
  }

  const earlier = load(place);
  if (earlier) return askAgain(earlier);
  ask({ title, ...question }, async (edits) => {
    const otherTabs = load(place);
    return otherTabs ? askAgain(otherTabs) : settle(edits.key ?? newKey(), edits);
  });
}
