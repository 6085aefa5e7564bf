// @ts-check
// Marks the passages that have comments in the editor, and keeps the marks in place while people type.
import { Decoration, EditorView, StateEffect, StateField, keymap } from './libraries.js';

/**
 * @typedef {{ quote: string, occurrence?: number }} Passage
 * @typedef {import('./libraries.js').DecorationSet} DecorationSet
 */

/** @type {import('./libraries.js').StateEffectType<DecorationSet>} */
const setMarks = StateEffect.define();

const marks = StateField.define({
  create: () => Decoration.none,
  update: (shown, tr) => tr.effects.find((effect) => effect.is(setMarks))?.value ?? shown.map(tr.changes),
  provide: (field) => EditorView.decorations.from(field),
});

/**
 * Returns each place where a text has a quote, as the peer counts them.
 * @param {string} text
 * @param {string} quote
 */
function placesOf(text, quote) {
  const places = [];
  for (let at = -1; (at = text.indexOf(quote, at + 1)) >= 0; ) places.push(at);
  return places;
}

export class Passages {
  /** @type {EditorView | null} */
  #view = null;
  /** @type {Map<string, Passage>} By thread. */
  #wanted = new Map();
  /** @type {Set<string>} The threads whose passages have yet to be looked for. Until then, their marks follow the typing. */
  #due = new Set();
  #reveal = () => {};

  /** @param {{ opened: (thread: string) => void, selected: () => void, comment: () => void }} tell */
  constructor({ opened, selected, comment }) {
    this.extension = [
      marks,
      keymap.of([{ key: 'Mod-Alt-m', run: () => (comment(), true) }]),
      EditorView.updateListener.of((update) => (update.selectionSet || update.docChanged) && selected()),
      EditorView.domEventHandlers({
        click: ({ target }, view) => {
          const thread = /** @type {HTMLElement | null} */ (/** @type {Element} */ (target).closest('[data-thread]'))?.dataset.thread;
          if (thread && view.state.selection.main.empty) opened(thread);
        },
      }),
    ];
  }

  /**
   * @param {EditorView} view
   * @param {AbortSignal} signal
   * @param {() => void} reveal makes the editor visible
   */
  attach(view, signal, reveal) {
    [this.#view, this.#reveal] = [view, reveal];
    signal.addEventListener('abort', () => this.#view === view && (this.#view = null));
  }

  /** @returns {Passage | undefined} */
  get selection() {
    const state = this.#view?.state;
    const chosen = state?.sliceDoc(state.selection.main.from, state.selection.main.to) ?? '';
    const quote = chosen.trim();
    if (!state || !quote) return undefined;
    return { quote, occurrence: placesOf(state.doc.toString(), quote).indexOf(state.selection.main.from + chosen.indexOf(quote)) + 1 };
  }

  get hasSelection() {
    return this.#view?.state.selection.main.empty === false;
  }

  unselect() {
    this.#view?.dispatch({ selection: { anchor: this.#view.state.selection.main.head } });
  }

  /** @param {Map<string, Passage>} wanted */
  show(wanted) {
    [this.#wanted, this.#due] = [wanted, new Set(wanted.keys())];
    this.place();
  }

  #placed() {
    /** @type {Map<string, { from: number, to: number }>} */
    const placed = new Map();
    this.#view?.state.field(marks, false)?.between(0, this.#view.state.doc.length, (from, to, mark) => void placed.set(mark.spec.attributes['data-thread'], { from, to }));
    return placed;
  }

  /** Marks the passages that lack a mark or are due, as far as the editor's text has them yet. */
  place() {
    const [view, placed] = [this.#view, this.#placed()];
    if (!view || view.composing || (this.#due.size === 0 && placed.size === this.#wanted.size && [...placed.keys()].every((thread) => this.#wanted.has(thread)))) return;
    const text = view.state.doc.toString();
    const ranges = [...this.#wanted].flatMap(([thread, { quote, occurrence = 1 }]) => {
      const from = this.#due.has(thread) || !placed.has(thread) ? placesOf(text, quote)[occurrence - 1] : undefined;
      const at = from === undefined ? placed.get(thread) : { from, to: from + quote.length };
      return at ? [Decoration.mark({ class: 'commented', attributes: { 'data-thread': thread } }).range(at.from, at.to)] : [];
    });
    this.#due.clear();
    view.dispatch({ effects: setMarks.of(Decoration.set(ranges, true)) });
  }

  /** @param {string} thread */
  goTo(thread) {
    const at = this.#placed().get(thread);
    if (!at || !this.#view) return;
    this.#reveal();
    this.#view.dispatch({ selection: { anchor: at.to }, effects: EditorView.scrollIntoView(at.from, { y: 'start', yMargin: 96 }) });
  }
}
