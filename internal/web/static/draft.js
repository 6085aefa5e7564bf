// A document's text in this tab, and the rounds that save it and bring in colleagues' changes.
//
// The text is only ever changed by the user, or by edits that the server computed
// against exactly that text. A draft goes on saving after its page is left, and
// waits in sessionStorage until the peer has it.
import { call, ref } from './api.js';

const pause = 300; // between a keystroke and the round that saves it
const retryAfter = 2000;
const prefix = 'draft:';
const drafts = new Map();

class Draft extends EventTarget {
  /** The text that the last round ended with. */
  base = '';
  text = '';
  /** The text of a round that got no answer. It may have been written, so it is repeated as it was. */
  sent = null;
  loaded = false;
  failure = null;
  /** Set by the page while an input method is composing, when the text must not change under it. */
  composing = false;
  viewers = 0;
  #timer = null;
  #busy = false;
  #again = false;
  #settle = false;

  constructor(doc, kept) {
    super();
    Object.assign(this, { doc }, kept);
  }

  get unsent() {
    return this.text !== this.base || (this.sent !== null && this.sent !== this.base);
  }

  /** Set when typed text cannot be saved without the user's help. */
  get stuck() {
    return this.unsent && Boolean(this.failure || this.doc.deleted);
  }

  type(text) {
    this.text = text;
    this.#keep();
    this.#later(pause);
    this.#tell();
  }

  /** Takes note that the document changed. With typing unsent it does not hurry, or every keystroke would become a version. */
  poke() {
    if (this.unsent) this.#later(pause);
    else this.sync();
  }

  #later(delay) {
    if (this.#timer !== null && this.#timer.due <= Date.now() + delay) return;
    clearTimeout(this.#timer?.id);
    this.#timer = { due: Date.now() + delay, id: setTimeout(() => this.sync(), delay) };
  }

  /** Runs a round now. With settle, it writes even if nothing was typed. */
  async sync(settle = false) {
    clearTimeout(this.#timer?.id);
    this.#timer = null;
    this.#settle ||= settle;
    this.#again = true;
    if (this.#busy) return;
    this.#busy = true;
    while (this.#again) {
      this.#again = false;
      await this.#round();
    }
    this.#busy = false;
    this.release();
  }

  async #round() {
    const [text, settle] = [(this.sent ??= this.text), this.#settle];
    this.#settle = false;
    this.#keep();
    let answer;
    try {
      answer = await call('edit', { ...ref(this.doc), base: this.base, text, settle });
    } catch (failure) {
      this.failure = failure;
      if (['not_text', 'forbidden', 'invalid'].includes(failure.code) || text === this.base) this.sent = null; // nothing was written
      if (failure.code !== 'not_text') this.#later(retryAfter);
      this.#keep();
      return this.#tell();
    }
    const first = !this.loaded;
    Object.assign(this, { doc: answer.document, failure: null, sent: null, loaded: true });
    let edits = [];
    if (!this.doc.deleted) {
      this.base = text;
      if (this.text === text && !this.composing) {
        edits = answer.edits;
        this.base = this.text = edits.reduceRight((t, e) => t.slice(0, e.start) + e.text + t.slice(e.end), text);
      } else {
        this.#later(answer.edits.length && !this.composing ? 0 : pause);
      }
    }
    this.#keep();
    this.#tell({ edits, first, conflicts: answer.conflicts });
  }

  #tell(detail = {}) {
    this.dispatchEvent(new CustomEvent('change', { detail }));
  }

  #keep() {
    const { doc, base, text, sent } = this;
    try {
      sessionStorage.removeItem(prefix + doc.resource);
      if (this.unsent) sessionStorage.setItem(prefix + doc.resource, JSON.stringify({ doc, base, text, sent, loaded: true }));
    } catch {
      // Storage is full or off. The text is still in the page, which warns before it closes.
    }
  }

  /** Forgets the draft once no page shows it and the peer has all of it. */
  release() {
    if (this.viewers || this.unsent || this.#busy) return;
    clearTimeout(this.#timer?.id);
    if (drafts.get(this.doc.resource) === this) drafts.delete(this.doc.resource);
  }

  discard() {
    Object.assign(this, { text: this.base, sent: null });
    this.#keep();
    this.release();
  }
}

/** Returns a document's draft, for a page to show until the signal ends. */
export function openDraft(doc, signal) {
  if (!drafts.has(doc.resource)) drafts.set(doc.resource, new Draft(doc));
  const draft = drafts.get(doc.resource);
  draft.viewers++;
  signal.addEventListener('abort', () => {
    draft.viewers--;
    draft.composing = false;
    if (draft.unsent) draft.sync();
    else draft.release();
  });
  return draft;
}

export const hasUnsent = (resource) => Boolean(drafts.get(resource)?.unsent);
export const stuckDrafts = () => [...drafts.values()].filter((draft) => draft.stuck);

/** Takes up what a reload interrupted, and guards against closing the tab too early. */
export function resumeDrafts() {
  for (const [key, value] of Object.entries(sessionStorage)) {
    if (!key.startsWith(prefix)) continue;
    const kept = JSON.parse(value);
    drafts.set(kept.doc.resource, new Draft(kept.doc, kept));
  }
  drafts.forEach((draft) => draft.sync());
  addEventListener('beforeunload', (event) => {
    const unsent = [...drafts.values()].filter((draft) => draft.unsent);
    unsent.forEach((draft) => draft.sync());
    if (unsent.length) event.preventDefault();
  });
}
