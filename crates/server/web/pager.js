// Turns the pages of one list.

import { refreshNow } from "./client.js";
import { button, el, onPress } from "./dom.js";

/** @param {HTMLElement} parent */
export function pager(parent) {
  /** Where each page after the first began. @type {string[]} */
  const cursors = [];
  onPress(parent, {
    next: (after) => (after !== cursors.at(-1) && cursors.push(after), refreshNow()),
    previous: () => (cursors.pop(), refreshNow()),
  });
  return {
    query: () => (cursors.length > 0 ? `?after=${cursors.at(-1)}` : ""),
    /** Returns whether there was an earlier page. */
    stepBack: () => cursors.pop() !== undefined,
    /** @param {string | number | null} [next] */
    buttons: (next) =>
      el(
        "div.buttons",
        cursors.length > 0 && button("Previous", "previous", ""),
        !!next && button("Next", "next", String(next)),
      ),
  };
}
