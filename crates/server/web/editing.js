// Each change names what its maker saw, so that nobody undoes unseen what a colleague has done meanwhile.

import { Changed } from "./client.js";
import { ask } from "./dialog.js";
import { el } from "./dom.js";

/** @typedef {import("./dialog.js").Question} Question */

const MAX_TRIES = 5;

/**
 * @template T
 * @typedef {object} Editable
 * @property {T} seen As the page shows it.
 * @property {() => Promise<T>} read
 * @property {(entry: T) => Question} questionOf
 * @property {(entry: T) => string} [describe] For a question that has no fields: what has become of it.
 * @property {(was: T, edits: Record<string, string>, query: URLSearchParams) => Promise<unknown>} write
 */

/** @param {Question} before @param {Question} after @param {Record<string, string>} edits */
const clashesOf = ({ fields: old = [] }, { fields = [] }, edits) =>
  fields.flatMap(({ name, label, value }, place) => {
    const [from, to] = [old[place].value, value].map((it) => it || "none");
    return name in edits && from !== to ? [`${label.split(":")[0]}: it was ${from}, and is now ${to}.`] : [];
  });

/**
 * The node refuses the write unless the entry is still as it was seen. Edits are then laid over a colleague's changes to
 * other fields. Any other change is shown, and the question is asked again.
 * @template T @param {Editable<T>} editable
 * @param {string[]} [news] What has changed since it was last asked. @param {Record<string, string>} [typed] The edits then.
 */
export function askToChange(editable, news = [], typed = {}) {
  const { seen, read, questionOf, describe, write } = editable;
  const question = questionOf(seen);
  const warning =
    news.length > 0 &&
    el(
      "p.bad",
      "This was not done, since it has changed while this was open.",
      news.map((it) => el("span.memo", el("bdi", it))),
    );
  const again = {
    verb: warning ? `${question.verb} anyway` : question.verb,
    subject: [warning, ...(question.subject ?? [])],
    fields: question.fields?.map((field) => ({ ...field, typed: typed[field.name] })),
  };
  ask({ ...question, ...again }, async (edits) => {
    if (question.fields && Object.keys(edits).length === 0) return;
    for (let [was, tries] = [seen, 1]; ; tries++) {
      try {
        return await write(was, edits, new URLSearchParams({ was: JSON.stringify(was ?? null) }));
      } catch (error) {
        if (!(error instanceof Changed) || tries === MAX_TRIES) throw error;
      }
      was = await read();
      const clashes = describe ? [describe(was)] : clashesOf(question, questionOf(was), edits);
      if (clashes.length > 0) return askToChange({ ...editable, seen: was }, clashes, edits);
    }
  });
}
