// @ts-check
// The field that is typed in: CodeMirror, bound to a draft.
import { Run, carets, fade, glow, isBroughtIn, placeCaret } from './company.js';
import { EditorSelection, EditorState, EditorView, insertNewline, keymap, standardKeymap, yCollab, yUndoManagerKeymap } from './libraries.js';
import { may } from './store.js';
import { Stranded } from './stranded.js';

/**
 * @typedef {import('./libraries.js').Transaction} Transaction
 * @typedef {import('./replica.js').Replica} Replica
 * @typedef {{ lead: string, text: string, trail: string }} Passage a stretch of a document, which may be empty, and all that was before and after it
 */

const afterComposing = 60; // CodeMirror reads the composed text a moment after the event

export class Sheet {
  /** @type {Replica | null} */
  #replica = null;
  #run = new Run();
  #stranded = new Stranded();
  #spelling = false;
  #writable = false;
  #draft;
  #options;

  /**
   * @param {Element} parent
   * @param {AbortSignal} signal
   * @param {import('./draft.js').Draft} draft
   * @param {{ writable: boolean, extension: import('./passages.js').Passages['extension'], undercut: (is: boolean) => void }} options `undercut` is told when a colleague deletes the passage being typed in, and when that proves to be a move
   */
  constructor(parent, signal, draft, options) {
    this.#draft = draft;
    this.#options = options;
    const state = EditorState.create({ extensions: [EditorView.editable.of(false), EditorView.contentAttributes.of({ 'aria-label': 'Text' })] });
    this.view = new EditorView({ parent, state, dispatchTransactions: (all) => this.#apply(all) });
    draft.composing = () => this.view.composing;
    this.view.contentDOM.addEventListener('compositionend', () => setTimeout(() => draft.show(), afterComposing));
    const fading = setInterval(() => this.view.composing || this.view.dispatch({ effects: fade.of(null) }), 1000);
    signal.addEventListener('abort', () => {
      clearInterval(fading);
      this.view.destroy();
    });
  }

  /** Shows the draft's replica, if it is a new one. Once the document has moved it takes no more keys: they would be saved for the readers of its old place. */
  bind() {
    const { replica, text, doc } = this.#draft;
    const writable = this.#options.writable && !doc.moved;
    if (!replica || (replica === this.#replica && (writable === this.#writable || this.view.composing))) return;
    if (!writable) replica.undoer.clear(); // it changes the text behind the field's back
    const untouched = !this.#replica && writable && /^(#.*)?\s*$/.test(text); // only a title, ready to be written
    const caret = untouched ? text.length : this.#replica ? carry(this.view.state.selection.main.head, this.view.state.doc.toString(), text) : 0;
    [this.#replica, this.#run, this.#stranded, this.#draft.caret, this.#writable] = [replica, new Run(), new Stranded(), caret, writable];
    const command = (/** @type {() => unknown} */ action) => () => (action(), true);
    this.#steadily(() => this.view.setState(EditorState.create({
      doc: text,
      selection: { anchor: caret },
      extensions: [
        EditorView.lineWrapping,
        EditorView.perLineTextDirection.of(true),
        EditorView.editable.of(writable || may('comment', this.#draft.doc.scope)), // a commenter needs a caret to select with
        EditorState.readOnly.of(!writable),
        EditorState.changeFilter.of((tr) => writable || isBroughtIn(tr)), // not every command heeds readOnly
        EditorState.transactionFilter.of(caretAfterTyping),
        EditorView.contentAttributes.of(() => ({ 'aria-label': 'Text', spellcheck: String(this.#spelling), autocapitalize: 'sentences', tabindex: '0' })),
        EditorView.clipboardInputFilter.of((pasted) => pasted.replaceAll('\0', '').toWellFormed()),
        EditorView.scrollMargins.of(() => ({ top: 64, bottom: 32 })), // clear of the toolbar, where it floats
        keymap.of([
          { key: 'Enter', run: insertNewline, shift: insertNewline },
          { key: 'Mod-s', run: command(() => this.#draft.sync({ join: true })) },
          { key: 'Mod-b', run: command(() => this.wrap('**')) },
          { key: 'Mod-i', run: command(() => this.wrap('*')) },
          ...yUndoManagerKeymap,
          ...standardKeymap,
        ]),
        yCollab(replica.text, null, { undoManager: replica.undoer }),
        glow,
        carets,
        this.#options.extension,
      ],
    })));
    if (untouched) this.view.focus();
  }

  /** @param {readonly Transaction[]} transactions */
  #apply(transactions) {
    const edits = transactions.filter((tr) => tr.docChanged);
    let undercut = false;
    for (const tr of edits) {
      const undone = this.#replica?.undoer.undoing || this.#replica?.undoer.redoing;
      if (isBroughtIn(tr) && !undone) this.#stranded.changed(tr);
      else this.#stranded.typed(tr);
      if (undone) this.#run = new Run();
      else if (isBroughtIn(tr)) undercut = this.#run.changed(tr) || undercut;
      else {
        const { began, revises } = this.#run.typed(tr);
        if (began) this.#replica?.undoer.stopCapturing();
        if (revises) this.#draft.revised();
      }
    }
    const was = this.view.state;
    if (edits.some(isBroughtIn)) this.#steadily(() => this.view.update(transactions));
    else this.view.update(transactions);
    const anchor = edits.some(isBroughtIn) ? movedCaret(was, this.view.state) : undefined;
    if (anchor !== undefined) this.view.dispatch({ selection: { anchor } });
    this.#draft.caret = this.view.state.selection.main.head;
    if (undercut) this.#options.undercut(true);
    if (edits.some(isBroughtIn)) queueMicrotask(() => this.#followMoves()); // Yjs is still applying the colleague's edit
  }

  #followMoves() {
    for (let spec; this.#writable && (spec = this.#stranded.reunion(this.view.state)); ) {
      const reunion = this.view.state.update(spec);
      this.#steadily(() => this.view.dispatch(reunion));
      this.#options.undercut(false);
    }
  }

  /**
   * Makes a change, and scrolls so that the caret stays where it was on the screen.
   * @param {() => void} change
   */
  #steadily(change) {
    const { view } = this;
    const scroller = view.scrollDOM.scrollHeight > view.scrollDOM.clientHeight ? view.scrollDOM : view.dom.closest('main');
    const caretTop = () => view.coordsAtPos(view.state.selection.main.head)?.top ?? NaN;
    const [before, frame] = [view.hasFocus ? caretTop() : NaN, scroller?.getBoundingClientRect()];
    change();
    if (!scroller || !frame || !(before >= frame.top && before <= frame.bottom)) return;
    // Lines out of sight have estimated heights, which scrolling corrects.
    for (let tries = 0, drift; tries < 4 && Math.abs((drift = caretTop() - before)) >= 1; tries++) {
      scroller.scrollTop += drift;
      view.requestMeasure();
    }
  }

  /**
   * @param {import('./replica.js').Step[]} steps
   * @param {(person: string) => string} nameOf
   */
  showCarets(steps, nameOf) {
    const effects = steps.flatMap(({ caret, author }) => {
      const at = caret ? this.#replica?.locate(caret) : undefined;
      return author && at !== undefined && at <= this.view.state.doc.length ? [placeCaret.of({ person: author, name: nameOf(author), at })] : [];
    });
    if (effects.length && !this.view.composing) this.view.dispatch({ effects });
  }

  /** @param {boolean} on */
  checkSpelling(on) {
    this.#spelling = on;
    this.view.dispatch({});
  }

  /**
   * Rewords a passage. Reports whether it was still there.
   * @param {Passage} passage
   * @param {string} wording
   */
  replace(passage, wording) {
    const from = findPassage(passage, this.view.state.doc.toString());
    if (from === undefined) return false;
    this.view.dispatch({ changes: { from, to: from + passage.text.length, insert: wording } });
    return true;
  }

  /**
   * Puts a sign around the selection, or takes it away if it is there.
   * @param {string} sign
   */
  wrap(sign) {
    const { from, to } = this.view.state.selection.main;
    const signs = signsAround(this.view.state, sign);
    if (signs.length > 0) return this.#format({ changes: signs.map((at) => ({ from: at, to: at + sign.length })) });
    // Emphasis cannot begin or end with a space, nor take in a line's end or the sign at its start.
    const start = this.view.state.doc.lineAt(from).from;
    const stretches = [...this.view.state.sliceDoc(start, to).matchAll(/^([ \t]*(?:(?:#{1,6}|>|[-*+]|\d+[.)]) +)*).*/gm)].flatMap(({ index, 0: line, 1: lead }) => {
      const skipped = Math.max(lead.length, from - start - index);
      const words = /\S(.*\S)?/.exec(line.slice(skipped));
      return words ? [0, words[0].length].map((offset) => start + index + skipped + words.index + offset) : [];
    });
    const ends = stretches.length > 0 ? stretches : [to, to];
    this.#format({ changes: ends.map((at) => ({ from: at, insert: sign })), selection: EditorSelection.range(ends[0] + sign.length, ends[ends.length - 1] + (ends.length - 1) * sign.length) });
  }

  /**
   * Gives the caret's line a sign in place of any that it has, or takes that same one away.
   * @param {string} sign
   */
  startLine(sign) {
    const { head } = this.view.state.selection.main;
    const { from, text } = this.view.state.doc.lineAt(head);
    const old = /^(#{1,6}|>|-) /.exec(text)?.[0] ?? '';
    const insert = old === sign ? '' : sign;
    this.#format({ changes: { from, to: from + old.length, insert }, selection: { anchor: Math.max(from, head - old.length) + insert.length } });
  }

  /** @param {import('./libraries.js').TransactionSpec} spec */
  #format(spec) {
    if (!this.#replica || this.view.state.readOnly) return;
    this.view.dispatch(spec);
    this.view.focus();
  }
}

/**
 * Returns where the signs are that emphasise the selection, in each of its lines, or none if a line lacks them.
 * @param {EditorState} state
 * @param {string} sign one or two stars. Three are both.
 */
function signsAround(state, sign) {
  const { from, to } = state.selection.main;
  const found = [];
  for (let n = state.doc.lineAt(from).number; n <= state.doc.lineAt(to).number; n++) {
    const line = state.doc.line(n);
    const [start, end] = [Math.max(from - line.from, 0), Math.min(to - line.from, line.length)];
    if (from < to && !line.text.slice(start, end).trim()) continue;
    const around = [...line.text.matchAll(/(\*{1,3})([^*\s](?:[^*]*[^*\s])?)\1/g)].find(({ index, 1: stars, 2: words }) => (stars.length === 3 || stars === sign)
      && index < end && start < index + 2 * stars.length + words.length);
    const beside = around && line.text.slice(start, Math.max(start, around.index)) + line.text.slice(around.index + around[0].length, end);
    if (!around || /[\p{L}]/u.test(beside ?? '')) return [];
    found.push(line.from + around.index, line.from + around.index + around[0].length - sign.length);
  }
  return found;
}

/**
 * Keeps the caret after what was typed at it. When an input method commits a word, Chromium sometimes
 * leaves it at the start of the line, and the next words would go in backwards.
 * @param {Transaction} tr
 */
function caretAfterTyping(tr) {
  const was = tr.startState.selection.main;
  if (!tr.isUserEvent('input.type') || tr.isUserEvent('input.type.compose') || !was.empty) return tr;
  const [start, end] = [tr.changes.mapPos(was.head, -1), tr.changes.mapPos(was.head, 1)];
  const onlyInserts = start === was.head && end > start && end - start === tr.newDoc.length - tr.startState.doc.length;
  return onlyInserts && tr.newSelection.main.head <= start ? [tr, { selection: { anchor: end }, sequential: true }] : tr;
}

/**
 * Returns where the caret belongs if its line has moved, which a merge does by deleting the line and inserting it again.
 * @param {EditorState} was
 * @param {EditorState} now
 */
function movedCaret(was, now) {
  const { head, empty } = was.selection.main;
  const line = was.doc.lineAt(head);
  if (!empty || !line.text.trim() || now.doc.lineAt(now.selection.main.head).text === line.text) return undefined;
  const places = (/** @type {EditorState} */ { doc }) => [...doc.iterLines()].flatMap((text, i) => (text === line.text ? doc.line(i + 1).from : []));
  const found = places(now);
  return found.length === 1 && places(was).length === 1 ? found[0] + head - line.from : undefined;
}

/**
 * Returns where a passage is in a text that may have been edited since, by the least of its surroundings that was and is there only once.
 * @param {Passage} passage
 * @param {string} now
 */
function findPassage({ lead, text, trail }, now) {
  const then = lead + text + trail;
  if (now === then) return lead.length;
  for (const [ahead, behind] of [[0, 0], [32, 32], [64, 0], [0, 64], [512, 512]]) {
    const before = lead.slice(Math.max(0, lead.length - ahead));
    const wanted = before + text + trail.slice(0, behind);
    if (wanted.trim() && [then, now].every((whole) => whole.includes(wanted) && whole.indexOf(wanted) === whole.lastIndexOf(wanted))) return now.indexOf(wanted) + before.length;
  }
  return undefined;
}

/**
 * Returns the place in `after` of a place in `before`, by the longest stretch just before it that both have.
 * @param {number} at
 * @param {string} before
 * @param {string} after
 */
function carry(at, before, after) {
  if (after.startsWith(before.slice(0, at))) return at;
  for (let length = 256; length >= 4; length /= 2) {
    const lead = before.slice(Math.max(0, at - length), at);
    if (after.includes(lead)) return after.indexOf(lead) + lead.length;
  }
  return Math.min(at, after.length);
}
