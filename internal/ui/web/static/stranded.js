// @ts-check
// Takes the user's typing along when a colleague moves the passage that it is in.
//
// A move comes as a deletion and, some time later, an insertion. Keys that the colleague had not seen
// survive the deletion, and are stranded where the passage was. Only their own author's tab carries them on, so it happens once.

/**
 * @typedef {import('./libraries.js').Transaction} Transaction
 * @typedef {import('./libraries.js').EditorState} EditorState
 * @typedef {{ from: number, to: number }} Range
 * @typedef {Range & { removed: string, began: number }} Edit What the user typed at one place, and what they deleted there.
 * @typedef {Range & { removed: string, hasCaret: boolean }} Spot A place in a deleted passage where the user was at work.
 * @typedef {{ spots: Spot[], pieces: string[], until: number }} Gap The pieces are the passage's text before, between and after the spots.
 */

const maxEdits = 200;
const leastMoved = 12; // fewer characters than this could come again by chance
const pastePatience = 60_000;
const inFlight = 3000; // typing that began this lately may not have reached the colleague

/** @type {(a: Range, b: Range) => boolean} */
const touch = (a, b) => a.from <= b.to && b.from <= a.to;

/**
 * Returns where a range is after a transaction. It takes in what is put at its ends only if it grows.
 * @type {(range: Range, tr: Transaction, grows: boolean) => Range}
 */
function mapped({ from, to }, { changes }, grows) {
  const end = changes.mapPos(to, grows ? 1 : -1);
  return { from: Math.min(changes.mapPos(from, grows ? -1 : 1), end), to: end };
}

/** @param {Transaction} tr */
function changesOf(tr) {
  /** @type {{ deleted: Range[], inserted: Range[] }} The first are in the old text, and the second in the new. */
  const found = { deleted: [], inserted: [] };
  tr.changes.iterChangedRanges((fromA, toA, fromB, toB) => {
    if (fromA < toA) found.deleted.push({ from: fromA, to: toA });
    if (fromB < toB) found.inserted.push({ from: fromB, to: toB });
  }, true);
  return found;
}

export class Stranded {
  /** @type {Edit[]} */
  #edits = [];
  /** @type {Gap[]} */
  #gaps = [];
  /** @type {Range[]} What colleagues have inserted since the last look. */
  #arrived = [];

  /**
   * Follows one of the user's own transactions.
   * @param {Transaction} tr
   */
  typed(tr) {
    for (const spot of this.#gaps.flatMap((gap) => gap.spots)) Object.assign(spot, mapped(spot, tr, spot.hasCaret));
    this.#arrived = this.#arrived.map((range) => mapped(range, tr, false));
    for (const edit of this.#edits) Object.assign(edit, mapped(edit, tr, false));
    tr.changes.iterChangedRanges((fromA, toA, from, to) => {
      const removed = tr.startState.sliceDoc(fromA, toA);
      const edit = this.#edits.find((old) => touch(old, { from, to }));
      if (!edit) return void this.#edits.push({ from, to, removed, began: Date.now() });
      Object.assign(edit, { from: Math.min(edit.from, from), to: Math.max(edit.to, to), removed: tr.isUserEvent('delete.forward') ? edit.removed + removed : removed + edit.removed });
    });
    this.#edits = this.#edits.slice(-maxEdits);
  }

  /**
   * Follows a colleague's transaction.
   * @param {Transaction} tr
   */
  changed(tr) {
    const { deleted, inserted } = changesOf(tr);
    const gaps = this.#stretches(deleted).flatMap((stretch) => this.#gapOf(stretch, tr.startState) ?? []);
    this.#gaps = [...this.#gaps.filter((gap) => gap.until > Date.now()), ...gaps];
    for (const spot of this.#gaps.flatMap((gap) => gap.spots)) Object.assign(spot, mapped(spot, tr, false));
    this.#arrived = this.#gaps.length > 0 ? [...this.#arrived.map((range) => mapped(range, tr, false)), ...inserted] : [];
    // A colleague's words in the midst of the user's are not the user's to carry.
    this.#edits = this.#edits.flatMap((edit) => {
      const { from, to } = mapped(edit, tr, false);
      const ends = [from, ...inserted.filter((range) => from < range.from && range.to < to).flatMap((range) => [range.from, range.to]), to];
      return ends.flatMap((start, i) => (i % 2 ? [] : { ...edit, from: start, to: ends[i + 1] }));
    });
  }

  /**
   * Groups the deletions that have only the user's own typing between them.
   * @param {Range[]} deleted
   */
  #stretches(deleted) {
    /** @type {Range[][]} */
    const stretches = [];
    for (const [i, range] of deleted.entries()) {
      const after = deleted[i - 1]?.to;
      if (after === range.from || this.#edits.some((edit) => edit.from <= after && range.from <= edit.to)) stretches[stretches.length - 1].push(range);
      else stretches.push([range]);
    }
    return stretches;
  }

  /**
   * Returns what there is to carry if a stretch comes again.
   * @param {Range[]} stretch
   * @param {EditorState} state from before it was deleted
   * @returns {Gap | undefined}
   */
  #gapOf(stretch, state) {
    const [from, to, caret] = [stretch[0].from, stretch[stretch.length - 1].to, state.selection.main.head];
    const [first, last] = [state.doc.lineAt(from), state.doc.lineAt(to)];
    const places = stretch.slice(1).map((range, i) => ({ from: stretch[i].to, to: range.from })).filter((place) => place.from < place.to);
    // Typing at an end belongs to the stretch if it is all that is left of the line, unless the colleague saw it and left it.
    const unseen = (/** @type {Edit} */ edit) => first.number < last.number || (edit.from < to && from < edit.to) || Date.now() - edit.began < inFlight;
    for (const edit of this.#edits.filter(unseen)) {
      if (edit.from === first.from && edit.from < from && from <= edit.to && from < first.to) places.push({ from: edit.from, to: from });
      if (edit.to === last.to && to < edit.to && edit.from <= to && last.from < to) places.push({ from: to, to: edit.to });
    }
    const isWithin = (/** @type {number} */ at) => (from < at && at < to) || [first, last].some((line) => line.length > 0 && from <= line.from && line.to <= to && touch(line, { from: at, to: at }));
    for (const at of [caret, ...this.#edits.filter((edit) => edit.removed).map((edit) => edit.to)]) {
      if (isWithin(at) && !places.some((place) => touch(place, { from: at, to: at }))) places.push({ from: at, to: at });
    }
    const spots = places.sort((a, b) => a.from - b.from).map((place) => ({
      ...place, hasCaret: touch(place, { from: caret, to: caret }), removed: this.#edits.filter((edit) => touch(edit, place)).map((edit) => edit.removed).join(''),
    }));
    if (spots.length === 0) return undefined;
    const [start, end] = [Math.max(from, state.doc.lineAt(spots[0].from).from), Math.min(to, state.doc.lineAt(spots[spots.length - 1].to).to)];
    const pieces = [start, ...spots.map((spot) => spot.to)].map((at, i) => state.sliceDoc(at, Math.max(at, spots[i]?.from ?? end)));
    return pieces.join('').trim().length >= leastMoved ? { spots, pieces, until: Date.now() + pastePatience } : undefined;
  }

  /**
   * Returns the transaction that carries the user's typing and caret into a passage that has come again, if one has.
   * @param {EditorState} state
   * @returns {import('./libraries.js').TransactionSpec | undefined}
   */
  reunion(state) {
    for (const gap of this.#gaps) {
      const found = this.#arrived.flatMap((range) => findAgain(gap, state, range));
      if (found.length !== 1) continue;
      this.#gaps = this.#gaps.filter((other) => other !== gap);
      const changes = state.changes(gap.spots.flatMap(({ from, to }, i) => [{ from, to }, { ...found[0][i], insert: state.sliceDoc(from, to) }]));
      const caret = state.selection.main.head;
      const at = gap.spots.findIndex((spot) => spot.hasCaret && touch(spot, { from: caret, to: caret }));
      return { changes, selection: at < 0 ? undefined : { anchor: changes.mapPos(found[0][at].from, -1) + caret - gap.spots[at].from } };
    }
    this.#arrived = [];
    return undefined;
  }
}

/**
 * Finds a gap's passage where a range was inserted. Returns for each find where its spots are, with what the colleague's copy still has of the user's deletions.
 * @param {Gap} gap
 * @param {EditorState} state
 * @param {Range} range
 * @returns {Range[][]}
 */
function findAgain({ spots, pieces }, state, range) {
  const [offset, anchor] = [state.doc.lineAt(range.from).from, pieces.findIndex(Boolean)];
  const text = state.sliceDoc(offset, state.doc.lineAt(range.to).to);
  /** @type {(spot: Spot, at: number, step: number) => number[]} The lengths that stale text may have from a place on or back, the shortest first. */
  const lengths = (spot, at, step) => {
    const all = [0];
    for (let n = 1; ; n++) {
      const [from, to] = step > 0 ? [at, at + n] : [at - n, at];
      if (offset + from < range.from || offset + to > range.to || text.slice(from, to).includes('\n') || !spot.removed.includes(text.slice(from, to))) return all;
      all.push(n);
    }
  };
  const finds = [];
  for (let start = -1; (start = text.indexOf(pieces[anchor], start + 1)) >= 0; ) {
    const places = spots.slice(0, anchor).map((spot) => ({ from: start - Math.max(...lengths(spot, start, -1)), to: start }));
    let end = start + pieces[anchor].length;
    for (let i = anchor; i < spots.length; i++) {
      const [from, next] = [end, pieces[i + 1]];
      const possible = lengths(spots[i], from, 1);
      const stale = next ? possible.find((n) => text.startsWith(next, from + n)) : possible.at(-1);
      if (stale === undefined) break;
      places.push({ from, to: from + stale });
      end += stale + next.length;
    }
    const inserted = Math.min(offset + end, range.to) - Math.max(offset + start, range.from);
    if (places.length === spots.length && 2 * inserted > end - start) finds.push(places.map(({ from, to }) => ({ from: offset + from, to: offset + to })));
  }
  return finds;
}
