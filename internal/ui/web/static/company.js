// @ts-check
// What the editor knows of typing in company: where colleagues are, what they just wrote, and how that bears on the user's own words.
import { h } from './dom.js';
import { Decoration, EditorView, StateEffect, StateField, WidgetType, ySyncAnnotation } from './libraries.js';

/**
 * @typedef {import('./libraries.js').Transaction} Transaction
 * @typedef {import('./libraries.js').DecorationSet} DecorationSet
 * @typedef {{ person: string, name: string, at: number }} Caret
 */

const glowFor = 4000;
const caretFor = 60_000;

/** Reports whether a transaction comes from Yjs and not from the keyboard. */
export const isBroughtIn = (/** @type {Transaction} */ tr) => tr.annotation(ySyncAnnotation) !== undefined;

/** Takes away the marks whose time is up. */
export const fade = StateEffect.define();

/**
 * @param {DecorationSet} marks
 * @param {Transaction} tr
 */
function lasting(marks, tr) {
  const moved = marks.map(tr.changes);
  return tr.effects.some((effect) => effect.is(fade)) ? moved.update({ filter: (_from, _to, mark) => mark.spec.until > Date.now() }) : moved;
}

/** Highlights what just came in. */
export const glow = StateField.define({
  create: () => Decoration.none,
  update(marks, tr) {
    marks = lasting(marks, tr);
    const mark = Decoration.mark({ class: 'glow', until: Date.now() + glowFor });
    if (isBroughtIn(tr)) tr.changes.iterChangedRanges((_a, _b, from, to) => from < to && (marks = marks.update({ add: [mark.range(from, to)] })));
    return marks;
  },
  provide: (field) => EditorView.decorations.from(field),
});

/**
 * @param {DecorationSet} marks
 * @param {number} from
 * @param {number} to
 */
function touches(marks, from, to) {
  let found = false;
  marks.between(from, to, () => void (found = true));
  return found;
}

class CaretFlag extends WidgetType {
  /** @param {Caret} caret */
  constructor({ person, name }) {
    super();
    this.person = person;
    this.name = name;
  }

  /** @param {CaretFlag} other */
  eq(other) {
    return other.person === this.person && other.name === this.name;
  }

  // The name is drawn by the style sheet, so that it is never copied or read out as part of the text.
  toDOM() {
    return h('span.caret.tint' + (parseInt(this.person.slice(0, 2), 16) % 6), { 'data-name': this.name, 'aria-hidden': 'true' });
  }
}

/** @type {import('./libraries.js').StateEffectType<Caret>} */
export const placeCaret = StateEffect.define();

/** Shows where each colleague last typed. */
export const carets = StateField.define({
  create: () => Decoration.none,
  update: (marks, tr) => tr.effects.filter((effect) => effect.is(placeCaret)).reduce((shown, { value: caret }) => shown.update({
    filter: (_from, _to, mark) => mark.spec.widget.person !== caret.person,
    add: [Decoration.widget({ widget: new CaretFlag(caret), side: 1, until: Date.now() + caretFor }).range(caret.at)],
  }), lasting(marks, tr)),
  provide: (field) => EditorView.decorations.from(field),
});

/** The stretch that the user is typing: edits that each went on from the last. */
export class Run {
  from = -1;
  to = -1;
  /** Which parts a colleague has deleted: the character before the run, one inside it, and the one after. */
  #cut = new Set();

  /**
   * Follows one of the user's own transactions. Reports whether it began a new
   * run, and whether it changed a sentence that was there.
   * @param {Transaction} tr
   */
  typed(tr) {
    const found = { began: false, revises: false };
    tr.changes.iterChangedRanges((fromA, toA, fromB, toB) => {
      if (fromA < this.from || toA !== this.to) {
        const besideColleague = touches(tr.startState.field(glow), fromA, fromA);
        found.began = true;
        found.revises ||= fromA < toA || !(besideColleague || isBetweenSentences(tr.startState.doc.lineAt(fromA), fromA));
        this.from = fromB;
        this.#cut.clear();
      }
      this.to = toB;
    });
    return found;
  }

  /**
   * Follows a colleague's transaction. Reports whether it finished deleting the passage that the run is in.
   * @param {Transaction} tr
   */
  changed(tr) {
    if (this.from < 0) return false;
    const { from, to } = this;
    const [before, line] = [this.#cut.size, tr.startState.doc.lineAt(from)];
    tr.changes.iterChangedRanges((fromA, toA) => {
      if (fromA === toA || (toA - fromA < 20 && touches(tr.startState.field(glow), fromA + 1, fromA + 1))) return; // they corrected their own typing
      if (fromA < from && toA >= from) this.#cut.add('before');
      if (fromA < to && toA > from) this.#cut.add('inside');
      if (fromA <= to && toA > to) this.#cut.add('after');
    });
    this.to = tr.changes.mapPos(to, -1);
    this.from = Math.min(tr.changes.mapPos(from, 1), this.to);
    const atEdge = (this.#cut.has('before') && to === tr.startState.doc.lineAt(to).to) || (this.#cut.has('after') && from === line.from);
    return this.#cut.size > before && (this.#cut.size > 1 || atEdge);
  }
}

/**
 * @param {{ text: string, from: number }} line
 * @param {number} at
 */
function isBetweenSentences({ text, from }, at) {
  const [before, after] = [text.slice(0, at - from).slice(-40), text.slice(at - from)];
  const insideWord = /[.:]$/.test(before) && /^\S/.test(after); // as in 4.2
  return !insideWord && /(^|[\p{Sentence_Terminal}:][\p{Pe}\p{Pf}"']*)\s*$/u.test(before);
}
