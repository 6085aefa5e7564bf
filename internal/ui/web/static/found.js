// @ts-check
// Carries a search's hit to the page that opens it. It stays out of the address, and so out of the browser's history.
import { h } from './dom.js';

/** @typedef {{ resource: string, version: string, words: string, offset?: number }} Hit Its offset is that of a message in a mailbox. */

/** @type {Hit | undefined} */
let chosen;

export const chooseHit = (/** @type {Hit} */ hit) => void (chosen = hit);

/** Returns the hit that led to a document, once. */
export function takeHit(/** @type {{ resource: string }} */ doc) {
  const hit = chosen;
  chosen = undefined;
  return hit?.resource === doc.resource ? hit : undefined;
}

// As in the index, each character of a script without spaces is a word.
const letter = /(?![\p{sc=Han}\p{sc=Hira}\p{sc=Kana}\p{sc=Thai}\p{sc=Lao}\p{sc=Khmer}\p{sc=Myanmar}ʼ])[\p{L}\p{N}]/u.source;
const edge = `(?:(?<!${letter})|(?!${letter}))`;

// What may stand between two words that read as neighbours: blanks, and Markdown's marks.
const gap = /(?:\]\([^()\s]*\)|[\s*_~`>[])+/u.source;

/** @type {(text: string, words?: string) => { from: number, to: number }[]} */
export function locateAll(text, words = '') {
  const each = words.trim().split(/\s+/).map((word) => word.replace(/[\\^$.*+?()[\]{}|]/g, '\\$&'));
  if (!each[0]) return [];
  return [...text.matchAll(new RegExp(edge + each.join(gap) + edge, 'gu'))].map((match) => ({ from: match.index, to: match.index + match[0].length }));
}

/** @type {(text: string, words?: string) => { from: number, to: number } | undefined} */
export const locate = (text, words) => locateAll(text, words)[0];

/** @type {(text: string, words?: string) => (string | Node)[]} */
export function marked(text, words) {
  const at = locate(text, words);
  return at ? [text.slice(0, at.from), h('mark', text.slice(at.from, at.to)), text.slice(at.to)] : [text];
}
