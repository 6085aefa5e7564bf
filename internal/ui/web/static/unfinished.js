// @ts-check
// Comments, replies and messages that have been begun and not sent. Their boxes outlive the pages that show them.
//
// They are only in this tab's memory, since the browser's storage is neither encrypted nor within an erasure's reach.
import { call } from './api.js';
import { h } from './dom.js';
import { aboutErasure, fromStore, listen, may, readable, update } from './store.js';

/** @typedef {{ scope: string, resource?: string, thread?: string, draft?: number }} Place A conversation, one of a document's threads, or a new comment on it. */

/** @type {(attributes: object) => HTMLTextAreaElement} */
const textBox = (attributes) => h('textarea', { dir: 'auto', spellcheck: 'false', ...attributes });

/** @type {(text: string) => string[]} With what lies between them. */
const wordsOf = (text) => Array.from(new Intl.Segmenter(undefined, { granularity: 'word' }).segment(text), ({ segment }) => segment);

export class Unfinished {
  text = textBox({ name: 'text', required: true });
  /** The passage that a comment was begun on. */
  quote = '';
  /** Whether an erasure has taken that away. */
  lostQuote = false;
  /** What is suggested in its place, unless the box is disabled. */
  wording = textBox({ name: 'replacement', rows: 3, disabled: true });

  /** @param {Place} place */
  constructor(place) {
    this.place = place;
  }

  get suggests() {
    return !this.wording.disabled && this.wording.value !== this.quote;
  }

  /** All that the user has typed. */
  get words() {
    return [this.text.value, this.suggests && this.wording.value].filter(Boolean).join('\n\n').trim();
  }

  /** Takes out what has been sent. The user may have typed on. */
  sent(/** @type {string} */ text) {
    if (this.text.value.startsWith(text)) this.text.value = this.text.value.slice(text.length);
  }

  unquote() {
    this.quote = this.wording.value = '';
  }

  /** Forgets a passage that may be erased, and those of its words that the wording has and the text no longer has. */
  forgetQuote(/** @type {string} */ text) {
    const [quoted, left] = [new Set(wordsOf(this.quote)), new Set(wordsOf(text))];
    this.wording.value = this.suggests ? wordsOf(this.wording.value).map((word) => (quoted.has(word) && !left.has(word) ? '[...]' : word)).join('') : '';
    [this.quote, this.lostQuote] = ['', true];
  }

  discard() {
    this.text.value = '';
    this.unquote();
    update({});
  }
}

/** @type {Map<string, Unfinished>} */
const all = new Map();

/** @param {Place} place */
export function unfinishedAt(place) {
  const key = [place.scope, place.resource, place.thread, place.draft].join();
  const found = all.get(key) ?? new Unfinished(place);
  all.set(key, found);
  return found;
}

let drafts = 0;

/** @param {Place} doc */
export const newComment = (doc) => unfinishedAt({ ...doc, draft: ++drafts });

/** Those that have any words. */
export const unfinished = () => [...all.values()].filter((one) => one.words);

/**
 * Forgets the words if their document is erased or lost, and the passage if the text no longer has it. An open dialog keeps the user's own words until it is closed.
 * @param {Unfinished} one
 * @param {string} key
 */
async function followErasure(one, key) {
  const { quote, words, place: { scope, resource } } = one;
  if (!quote && !words) return;
  const { text, erased, code } = await (resource ? call(quote ? 'read' : 'document', { scope, resource }) : call('conversation', { scope })).catch((error) => error);
  const gone = erased || (['not_found', 'forbidden'].includes(code) && !may('read', scope));
  if (gone) {
    all.delete(key);
    update(one.unquote());
  } else if (quote === one.quote && text?.replaceAll('\r', '').includes(quote) === false) update(one.forgetQuote(text));
}

listen(undefined, (/** @type {{ kind: string }} */ event) => aboutErasure(event) && all.forEach(followErasure));
fromStore(undefined, readable, () => all.forEach((one, key) => may('read', one.place.scope) || followErasure(one, key)));
addEventListener('beforeunload', (event) => unfinished().length > 0 && event.preventDefault());
