// @ts-check
// A document's text in this tab, and the rounds that save it and bring in colleagues' edits.
//
// A draft goes on saving after its page is left, and waits in sessionStorage until the peer has it.
import { call, keepForReload, ref } from './api.js';
import { Broken, Replica } from './replica.js';
import { aboutErasure, listen, may, refresh } from './store.js';

/**
 * @typedef {{ scope: string, resource: string, path: string, version: string, state: string, deleted?: boolean, moved?: boolean, held_back?: boolean }} Doc
 * @typedef {import('./replica.js').Step} Step
 * @typedef {{ document: Doc, sum?: string, base: string[], origin: string, reset?: boolean, base_gone?: boolean, erasures?: number, steps: Step[], whole?: boolean, overlap?: boolean, conflicts?: Conflict[] }} Typed
 * @typedef {{ kept: string, other: string, copy: Doc }} Conflict
 * @typedef {Error & { code?: string, erased?: boolean }} Failure
 * @typedef {{ steps?: Step[], overlap?: boolean, conflicted?: boolean }} News
 */

const pause = 300; // between a keystroke and the round that saves it
const retryAfter = 2000;
const fetchPatience = 2000; // how long typing waits to be saved behind a slow fetch
const prefix = 'typing:';
/** Answers after which nothing was written. */
const refusals = ['not_text', 'too_large', 'forbidden', 'held', 'invalid', 'conflict', 'moved', 'not_found'];
/** @type {Map<string, Draft>} */
const drafts = new Map();

export class Draft extends EventTarget {
  /** @type {Replica | null} Null until the document has been opened. It is replaced if the edits get a new origin. */
  replica = null;
  /** @type {Failure | null} */
  failure = null;
  /** Where the user's caret is. */
  caret = 0;
  /** Reports whether an input method is composing, when the text must not change under it. */
  composing = () => false;
  viewers = 0;
  /** @type {Map<string, Conflict>} The conflicts that the document was found to have, by their copies. */
  conflicts = new Map();
  /** What a reload must not lose, beside the replica. */
  #memory = {
    /** @type {string[]} The versions that the replica holds. */
    base: [],
    origin: '',
    whole: false,
    /** When the first edit that is not in a save was made, and whether one revised a sentence. */
    since: '',
    revises: false,
    /** @type {{ request: { since?: string, revises: boolean, whole: boolean }, count: number } | null} A save with no answer. It may have been written, so it is repeated as it was. */
    sent: null,
  };
  /** How safe the text is, apart from pending edits. */
  #standing = 'pending';
  /** @type {{ due: number, id: number } | null} */
  #timer = null;
  #joinTimer = 0;
  #fetching = { since: Infinity, stop: new AbortController() };
  /** @type {Promise<void> | null} */
  #running = null;
  #again = false;
  /** How many erasures the document had at the last fetch. */
  #erasures = 0;
  #wanted = { join: false, revive: false };

  /**
   * @param {Doc} doc
   * @param {{ replica: import('./replica.js').Kept, memory: any }} [kept]
   */
  constructor(doc, kept) {
    super();
    this.doc = doc;
    if (kept) [this.replica, this.#memory] = [this.#newReplica(kept.replica), kept.memory];
  }

  get text() {
    return this.replica?.text.toString() ?? '';
  }

  get unsent() {
    return Boolean(this.replica?.pending.length);
  }

  /** Set when typed text cannot be saved without the user's help. */
  get stuck() {
    return this.unsent && Boolean(this.failure || this.orphaned);
  }

  /** Set while the document is deleted. One that has moved still takes what was typed before the tab knew, which the peer passes on. So does one that is held back from its guest. */
  get orphaned() {
    return Boolean(this.doc.deleted && !this.doc.moved && !this.doc.held_back);
  }

  /** It is a state of the document only while every reader gets the text that is shown. */
  get state() {
    return this.stuck ? 'unsent' : this.unsent || this.replica?.unshown.length ? 'pending' : this.#standing;
  }

  get #joinable() {
    return this.#memory.base.length > 1 && !this.doc.deleted && may('write', this.doc.scope);
  }

  /** @param {import('./replica.js').Kept} [kept] */
  #newReplica(kept) {
    return new Replica((undone) => {
      this.#memory.since ||= new Date().toISOString();
      this.#memory.revises ||= undone;
      this.#later(pause);
      queueMicrotask(() => this.#tell()); // the editor is still applying the edit
    }, kept);
  }

  /** Takes note that an edit changed a sentence that was there. */
  revised() {
    this.#memory.revises = true;
  }

  /** Takes note that the document changed. With typing unsent it does not hurry, or every keystroke would become a version. */
  poke() {
    if (this.unsent) this.#later(pause);
    else this.sync();
  }

  /** @param {number} delay */
  #later(delay) {
    if (this.#timer && this.#timer.due <= Date.now() + delay) return;
    clearTimeout(this.#timer?.id);
    this.#timer = { due: Date.now() + delay, id: setTimeout(() => this.sync(), delay) };
  }

  /**
   * Runs a round now. With join, it saves concurrent versions as one even if nothing was typed.
   * @param {{ join?: boolean, revive?: boolean }} [wanted]
   */
  sync(wanted = {}) {
    clearTimeout(this.#timer?.id);
    [this.#timer, this.#again] = [null, true];
    Object.assign(this.#wanted, wanted);
    if (this.unsent && Date.now() - this.#fetching.since > fetchPatience) this.#fetching.stop.abort();
    else if (this.unsent && this.#running) this.#later(pause);
    return (this.#running ??= (async () => {
      do {
        this.#again = false;
        await this.#round();
      } while (this.#again);
      this.#running = null;
      this.release();
    })());
  }

  async #round() {
    /** @type {News} */
    let news = {};
    let saved = false;
    try {
      this.failure = await this.#save();
      saved = true;
      news = await this.#fetch();
    } catch (error) {
      const failure = /** @type {Failure} */ (error);
      if (failure.erased) {
        this.discard();
        return void refresh();
      }
      if (!saved || !this.replica || (failure.code === 'not_text' && !this.unsent)) this.failure = failure;
      if (failure.code !== 'not_text') this.#later(retryAfter);
    }
    this.keep();
    this.show(news);
  }

  /**
   * Shows what has come in, unless the user is composing.
   * @param {News} [news]
   */
  show(news) {
    if (!this.composing()) this.replica?.show();
    this.#tell(news);
  }

  /** Returns the failure of a save whose document or base is not there. The fetch finds out why. */
  async #save() {
    const [{ replica }, memory, { join, revive }] = [this, this.#memory, this.#wanted];
    this.#wanted = { join: false, revive: false };
    if (!replica || (this.orphaned && !revive && !memory.sent)) return null;
    if (!memory.sent && (this.unsent || (join && this.#joinable))) {
      const { base, origin, whole, since, revises } = memory;
      const typed = since ? { since, caret: replica.anchor(this.caret) } : {};
      const request = { ...ref(this.doc), base, origin, whole, revises, revive, ...typed, ...replica.pack(whole) };
      Object.assign(memory, { sent: { request, count: replica.pending.length }, since: '', revises: false });
    }
    if (!memory.sent) return null;
    const { request, count } = memory.sent;
    try {
      const { version } = await call('typing/save', request);
      replica.saved(count);
      Object.assign(memory, { base: [version], whole: false, sent: null });
      this.#standing = 'local';
    } catch (error) {
      const { code = '' } = /** @type {Failure} */ (error);
      if (refusals.includes(code)) Object.assign(memory, { sent: null, whole: true, since: request.since ?? memory.since, revises: request.revises || memory.revises });
      if (code === 'not_found') {
        this.#later(retryAfter);
        return /** @type {Failure} */ (error);
      }
      if (code !== 'conflict') throw error; // the document is deleted, which the fetch reports
    }
    return null;
  }

  /** Brings in what the replica lacks. If that does not give the stored text, it opens the document anew, and at last without its recorded edits. */
  async #fetch() {
    const { base, origin } = this.#memory;
    for (const held of [...(base.length ? [{ base, origin }] : []), {}, { afresh: true }]) {
      this.#fetching = { since: Date.now(), stop: new AbortController() };
      try {
        return await this.#takeIn(await call('typing/updates', { ...ref(this.doc), ...held }, this.#fetching.stop.signal));
      } catch (error) {
        if (!(error instanceof Broken)) throw error;
      } finally {
        this.#fetching.since = Infinity;
      }
    }
    throw new Error('the document could not be opened');
  }

  /**
   * @param {Typed} typed
   * @returns {Promise<News>}
   */
  async #takeIn({ document: doc, sum, base, origin, reset, base_gone, erasures = 0, steps, whole, overlap, conflicts = [] }) {
    if (doc.held_back) return this.#giveBack(doc);
    if (doc.moved && base_gone && this.replica && !this.unsent && erasures === this.#erasures) { // its save has been made again at the new place
      [this.doc, this.#standing] = [doc, doc.state];
      return {};
    }
    if (erasures !== this.#erasures) this.replica?.undoer.clear(); // it could bring back what was erased
    this.#erasures = erasures;
    const replica = reset || !this.replica ? this.#newReplica() : this.replica;
    const differ = (/** @type {string} */ text, /** @type {string} */ version) => call('changes', { ...ref(doc), text, version })
      .catch((error) => Promise.reject(error.code === 'not_found' && !error.erased ? new Broken('a version is no longer shown', { cause: error }) : error));
    // A clash may have put the start of the user's sentence in a copy. The rest is saved on the old base, and goes there too.
    const clashed = conflicts.some(({ copy }) => !this.conflicts.has(copy.resource)) && !doc.deleted;
    const shown = await replica.takeIn(steps, differ, String(base) === doc.version ? sum : undefined, clashed);
    if (!shown) {
      this.#later(0);
      return {};
    }
    this.doc = doc;
    for (const conflict of conflicts) this.conflicts.set(conflict.copy.resource, conflict);
    if (base_gone && this.unsent) {
      await this.replica?.bequeath(replica, (text, to) => call('changes', { text, to }));
      this.failure = null;
    } else if (replica !== this.replica && this.unsent) { // what was typed is saved on the old base first
      if (!this.orphaned) this.#later(0);
      return {};
    }
    const moved = String(base) !== String(this.#memory.base);
    this.replica = replica;
    Object.assign(this.#memory, { base, origin, whole });
    const agreed = shown === sum;
    this.#standing = agreed || doc.deleted ? doc.state : 'joining';
    if (moved) clearTimeout(this.#joinTimer);
    // The wait leaves the join to whoever is typing. It is random so that idle tabs do not all join, again and again.
    if (moved && this.#joinable) this.#joinTimer = setTimeout(() => this.sync({ join: true }), (agreed ? 1000 : 200) * (1 + 2 * Math.random()));
    return { steps, overlap: moved && overlap, conflicted: conflicts.length > 0 };
  }

  /**
   * Drops a text that the team has taken back from its guest, once what was typed in it has been saved.
   * @param {Doc} doc
   */
  #giveBack(doc) {
    this.doc = doc;
    if (this.unsent) this.#later(0);
    else this.discard();
    return {};
  }

  /** @param {News} [detail] */
  #tell(detail = {}) {
    this.dispatchEvent(new CustomEvent('change', { detail }));
  }

  /** Puts unsent typing where a reload finds it. */
  keep() {
    try {
      sessionStorage.removeItem(prefix + this.doc.resource);
      if (this.unsent) keepForReload(prefix + this.doc.resource, { doc: this.doc, replica: this.replica, memory: this.#memory });
    } catch {
      // Storage is full or off. The text is still in the page, which warns before it closes.
    }
  }

  /** Forgets the draft once no page shows it and the peer has all of it. */
  release() {
    if (this.viewers || this.unsent || this.#running) return;
    clearTimeout(this.#timer?.id);
    clearTimeout(this.#joinTimer);
    if (drafts.get(this.doc.resource) === this) drafts.delete(this.doc.resource);
  }

  discard() {
    this.replica?.pending.splice(0); // a round may still hold it
    this.replica = null;
    Object.assign(this.#memory, { base: [], sent: null, since: '', revises: false });
    this.keep();
    this.release();
  }
}

/**
 * Returns a document's draft, for a page to show until the signal ends.
 * @param {Doc} doc
 * @param {AbortSignal} signal
 */
export function openDraft(doc, signal) {
  const draft = drafts.get(doc.resource) ?? new Draft(doc);
  drafts.set(doc.resource, draft);
  draft.viewers++;
  signal.addEventListener('abort', () => {
    draft.viewers--;
    draft.composing = () => false;
    draft.sync({ join: true });
  });
  return draft;
}

export const draftOf = (/** @type {string} */ resource) => drafts.get(resource);
export const stuckDrafts = () => [...drafts.values()].filter((draft) => draft.stuck);

/** Takes up what a reload interrupted, and guards against closing the tab too early. */
export function resumeDrafts() {
  for (const [key, value] of Object.entries(sessionStorage)) {
    if (!key.startsWith(prefix)) continue;
    const kept = JSON.parse(value);
    drafts.set(kept.doc.resource, new Draft(kept.doc, kept));
  }
  drafts.forEach((draft) => draft.sync());
  // A draft that no page shows must hear of an erasure too.
  listen(undefined, (/** @type {{ kind: string }} */ event) => aboutErasure(event) && drafts.forEach((draft) => draft.viewers || draft.poke()));
  addEventListener('pagehide', () => drafts.forEach((draft) => draft.keep()));
  addEventListener('beforeunload', (event) => {
    drafts.forEach((draft) => draft.sync({ join: true }));
    if ([...drafts.values()].some((draft) => draft.unsent)) event.preventDefault();
  });
}
