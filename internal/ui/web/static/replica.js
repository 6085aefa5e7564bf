// @ts-check
// A document's editing state in this tab: what the peer has, and the edits that it lacks.
import { Y, fromBase64, toBase64, toHexString } from './libraries.js';

/**
 * @typedef {{ version: string, update?: string, after?: number[], caret?: string, author?: string }} Step
 * @typedef {{ start: number, end: number, text: string }} Change
 * @typedef {(text: string, version: string) => Promise<Change[]>} Differ finds the changes from a text to a version's
 * @typedef {{ stored: string, pending: string[] }} Kept
 */

const phrasePause = 1500; // typing with no longer pause than this is undone as one
const longCut = 20; // a colleague who deletes this many characters at once is not correcting a slip
const applyPatience = 3000;
const fromPeer = Symbol('from the peer');

/** @param {Y.Doc} doc */
const textOf = (doc) => doc.getText('text');

/** @param {string} text */
export const sumOf = async (text) => toHexString(new Uint8Array(await crypto.subtle.digest('SHA-256', new TextEncoder().encode(text))));

/** @param {Y.Doc} doc */
function copyOf(doc) {
  const copy = new Y.Doc();
  Y.applyUpdate(copy, Y.encodeStateAsUpdate(doc));
  return copy;
}

/**
 * Runs one transaction, and returns its update. Yjs has dropped deleted text by then.
 * @param {Y.Doc} doc
 * @param {() => void} change
 */
function recorded(doc, change) {
  /** @type {Uint8Array} */
  let update = Y.encodeStateAsUpdate(new Y.Doc());
  const keep = (/** @type {Uint8Array} */ made) => (update = made);
  doc.on('update', keep);
  change();
  doc.off('update', keep);
  return update;
}

/**
 * Runs some transactions, and returns the most characters that one of them deleted.
 * @param {Y.Doc} doc
 * @param {() => void} change
 */
function longestCut(doc, change) {
  let longest = 0;
  const measure = (/** @type {Y.YTextEvent} */ { delta }) => (longest = Math.max(longest, delta.reduce((sum, part) => sum + (part.delete ?? 0), 0)));
  textOf(doc).observe(measure);
  change();
  textOf(doc).unobserve(measure);
  return longest;
}

/** @type {(doc: Y.Doc, changes: Change[]) => void} */
const edit = (doc, changes) => doc.transact(() => {
  for (const { start, end, text } of changes.toReversed()) {
    textOf(doc).delete(start, end - start);
    textOf(doc).insert(start, text);
  }
});

/**
 * Makes the edits of a plain version on its parents' state. They are the same in
 * every tab, since even the ID of their author comes from the change itself.
 * @param {Y.Doc} doc
 * @param {Step} step
 * @param {string[]} past the versions in doc
 * @param {Differ} differ
 */
async function derive(doc, step, past, differ) {
  const [before, own] = [textOf(doc).toString(), doc.clientID];
  const changes = await differ(before, step.version);
  doc.clientID = parseInt((await sumOf(JSON.stringify([past.toSorted(), before, changes]))).slice(0, 13), 16);
  const update = recorded(doc, () => edit(doc, changes));
  doc.clientID = own;
  return update;
}

/** The recorded edits do not lead to a text that the editor can show. */
export class Broken extends Error {}

/**
 * @param {Y.Doc} doc
 * @param {Uint8Array[]} updates
 */
function applyAll(doc, updates) {
  try {
    updates.forEach((update) => Y.applyUpdate(doc, update));
  } catch (cause) {
    throw new Broken('an edit is malformed', { cause });
  }
}

/**
 * Is applyAll for colleagues' edits. Crafted ones take Yjs minutes to place, so it gives up if that takes too long.
 * Yjs has no hook for that, and placing one item is quick, so the clock is read between items.
 * @param {Y.Doc} doc
 * @param {Uint8Array[]} updates
 */
function applyInTime(doc, updates) {
  const [integrate, deadline] = [Y.Item.prototype.integrate, performance.now() + applyPatience];
  Y.Item.prototype.integrate = function (transaction, offset) {
    if (performance.now() > deadline) throw new Error('the edits take too long to apply');
    integrate.call(this, transaction, offset);
  };
  try {
    applyAll(doc, updates);
  } finally {
    Y.Item.prototype.integrate = integrate;
  }
}

export class Replica {
  /** What the user edits. It holds deleted text, for undo, so it is never sent. */
  text = textOf(new Y.Doc());
  undoer = new Y.UndoManager(this.text, { trackedOrigins: new Set(), captureTimeout: phrasePause });
  /** @type {Uint8Array[]} */
  pending = [];
  /** @type {Uint8Array[]} What was taken in, and is not in the text yet. */
  unshown = [];
  /** Exactly the versions that the tab has taken in or saved. */
  #stored = new Y.Doc();
  /** @type {Map<string, Uint8Array>} */
  #derived = new Map();

  /**
   * @param {(undone: boolean) => void} edited is called after each of the user's edits
   * @param {Kept} [kept]
   */
  constructor(edited, kept) {
    if (kept) {
      Y.applyUpdate(this.#stored, fromBase64(kept.stored));
      this.pending = kept.pending.map(fromBase64);
      applyAll(this.#live, [fromBase64(kept.stored), ...this.pending]);
    }
    this.#live.on('update', (update, origin) => {
      if (origin === fromPeer) return;
      this.pending.push(update);
      edited(origin === this.undoer);
    });
  }

  get #live() {
    return /** @type {Y.Doc} */ (this.text.doc);
  }

  /** @returns {Kept} */
  toJSON() {
    return { stored: toBase64(Y.encodeStateAsUpdate(this.#stored)), pending: this.pending.map(toBase64) };
  }

  /**
   * Returns the text with the pending edits, and an update that has no other text.
   * @param {boolean} whole
   */
  pack(whole) {
    const next = copyOf(this.#stored);
    const update = recorded(next, () => Y.applyUpdate(next, Y.mergeUpdates(this.pending)));
    return { text: textOf(next).toString(), update: toBase64(whole ? Y.encodeStateAsUpdate(next) : update) };
  }

  /**
   * Takes note that the peer has the first pending edits.
   * @param {number} count
   */
  saved(count) {
    applyAll(this.#stored, this.pending.splice(0, count));
  }

  /**
   * Takes in other versions, unless they come to a text whose sum is not the required one. Returns the sum.
   * @param {Step[]} steps
   * @param {Differ} differ
   * @param {string} [required]
   * @param {boolean} [atRest] takes nothing in, and returns nothing, if there are pending edits by then
   */
  async takeIn(steps, differ, required, atRest) {
    const next = steps.length ? copyOf(this.#stored) : this.#stored;
    const updates = await this.#updatesOf(steps, differ);
    const cut = longestCut(next, () => applyInTime(next, updates));
    const text = textOf(next).toString();
    const sum = await sumOf(text);
    if ((required && sum !== required) || text.length !== textOf(next).length || /[\0\r]/.test(text)) throw new Broken('the edits do not match the text');
    if (atRest && this.pending.length) return undefined;
    // Undo would put what the user once deleted into a text that someone else has replaced.
    if (cut >= (steps.every((step) => step.update) ? longCut : 1)) this.undoer.clear();
    if (steps.length) this.unshown.push(Y.encodeStateAsUpdate(next, Y.encodeStateVector(this.#stored)));
    this.#stored = next;
    return sum;
  }

  /**
   * Makes the pending edits again in another replica, which has none. Nothing else of this one's text goes with them.
   * @param {Replica} heir
   * @param {(from: string, to: string) => Promise<Change[]>} differ
   */
  async bequeath(heir, differ) {
    heir.show();
    const bridge = copyOf(this.#stored);
    edit(bridge, await differ(textOf(bridge).toString(), heir.text.toString()));
    textOf(bridge).observe(({ delta }) => heir.text.applyDelta(delta));
    Y.applyUpdate(bridge, Y.mergeUpdates(this.pending));
  }

  /** Brings what was taken in into the text. */
  show() {
    for (const update of this.unshown.splice(0)) Y.applyUpdate(this.#live, update, fromPeer);
  }

  /**
   * @param {Step[]} steps
   * @param {Differ} differ
   */
  async #updatesOf(steps, differ) {
    /** @type {Uint8Array[]} */
    const updates = [];
    // A row of plain versions is derived on one document, which holds the steps in `held`.
    let [doc, held] = [new Y.Doc(), /** @type {Set<number>} */ (new Set())];
    for (const step of steps) {
      let update = step.update ? fromBase64(step.update) : this.#derived.get(step.version);
      if (!update) {
        const after = new Set(step.after);
        if (!held.isSubsetOf(after)) [doc, held] = [new Y.Doc(), new Set()];
        applyInTime(doc, [...after.difference(held)].map((i) => updates[i]));
        update = await derive(doc, step, [...after].map((i) => steps[i].version), differ);
        held = after.add(updates.length);
        this.#derived.set(step.version, update);
      }
      updates.push(update);
    }
    return updates;
  }

  /**
   * Names a place in the text, in a way that outlasts edits. It stays with the character before it.
   * @param {number} index
   */
  anchor(index) {
    return toBase64(Y.encodeRelativePosition(Y.createRelativePositionFromTypeIndex(this.text, index, -1)));
  }

  /**
   * Returns where a colleague's anchor is now, if it can be found.
   * @param {string} anchor
   */
  locate(anchor) {
    try {
      return Y.createAbsolutePositionFromRelativePosition(Y.decodeRelativePosition(fromBase64(anchor)), this.#live, false)?.index;
    } catch {
      return undefined;
    }
  }
}
