// Freezing and screening. Ordering one never waits, and lifting one names the order that was seen.

import { call } from "./client.js";
import { ask } from "./dialog.js";
import { askToChange } from "./editing.js";
import { when } from "./format.js";

/**
 * @typedef {object} Stop
 * @property {string} subject Such as "peer west".
 * @property {string} path
 * @property {"frozen" | "screened"} field
 * @property {number | undefined} orderedAt Unless it is not in force.
 * @property {() => Promise<number | undefined>} read That time again.
 * @property {[verb: string, text: string]} order
 * @property {[verb: string, text: string]} lift
 */

/** @param {Stop} stop */
export function askToToggle({ subject, path, field, orderedAt, read, order, lift }) {
  const [verb, text] = orderedAt === undefined ? order : lift;
  const question = { title: `${verb} ${subject}`, text, verb };
  if (orderedAt === undefined) return ask(question, () => call(path, { [field]: true }, "PUT"));
  askToChange({
    seen: /** @type {number | undefined} */ (orderedAt),
    read,
    questionOf: () => question,
    describe: (at) => (at ? `It was ${field} again at ${when(at)}.` : `It is no longer ${field}.`),
    write: (_was, _edits, query) => call(`${path}?${query}`, { [field]: false }, "PUT"),
  });
}
