// @ts-check
// The text editor, beside its preview.
import { conflictBanners } from './conflict.js';
import { banner, fill, h, link } from './dom.js';
import { openDraft } from './draft.js';
import { downloadText, isMarkdown } from './files.js';
import { locate } from './found.js';
import { EditorView } from './libraries.js';
import { previewer } from './preview.js';
import { questionBanners } from './questions.js';
import { followSelection } from './rendered.js';
import { Sheet } from './sheet.js';
import { aboutDocument, listen, may } from './store.js';
import { button, checkbox } from './ui.js';
import { count, docHref, explain, showChip } from './words.js';

const notices = {
  overlap: 'You and a colleague wrote in the same paragraph. Both sets of changes were kept, so check how it reads.',
  undercut: 'A colleague deleted the passage that you were typing in. Some of your words may be gone, or left on their own.',
};

/**
 * @param {HTMLElement} el
 * @param {AbortSignal} pageSignal
 * @param {import('./draft.js').Doc} doc
 * @param {{ showState: (state: string, of: import('./draft.js').Doc) => void, notText: () => void, heldBack: () => void, passages?: import('./passages.js').Passages, nameOf: (person: string) => string, sought?: string }} page
 */
export function editor(el, pageSignal, doc, { showState, notText, heldBack, nameOf, passages, sought }) {
  const closing = new AbortController();
  const signal = AbortSignal.any([pageSignal, closing.signal]);
  const draft = openDraft(doc, signal);
  if (!draft.replica) draft.doc = doc; // the one that it has may be from a hold that has ended
  const writable = may('write', doc.scope);
  const markdown = isMarkdown(doc.path);

  const rendered = h('article.prose', { 'aria-label': 'Preview', dir: 'auto' });
  const [source, preview] = [h('.source'), h('.rendered', rendered)];
  const panes = h('.panes', source, markdown && preview);
  const [notes, clashes, words, chip] = [h(''), h(''), h('span.muted.words'), h('span.floating-state')];
  const render = markdown ? previewer(rendered, signal, doc, sought) : () => {};
  /** @type {keyof typeof notices | null} */
  let notice = null;
  let shownNotes = '';
  const sheet = new Sheet(source, signal, draft, { writable, extension: passages?.extension ?? [], undercut });
  const layouts = markdown ? modes(panes, writable, may('comment', doc.scope), () => passages?.unselect()) : undefined;
  if (markdown) followSelection(rendered, sheet.view, signal);
  passages?.attach(sheet.view, signal, () => panes.dataset.mode === 'read' && layouts?.querySelector('button')?.click());
  const showConflicts = conflictBanners(clashes, signal, draft, writable ? (passage, wording) => sheet.replace(passage, wording) : undefined);
  const questions = h('');
  if (writable) questionBanners(questions, signal, doc);

  function drawNotes() {
    const problem = draft.failure && (draft.unsent || !draft.replica) && explain(draft.failure);
    const [orphaned, moved] = [draft.orphaned && draft.unsent, draft.doc.moved && writable && !problem];
    const key = JSON.stringify([problem, orphaned, moved, notice]);
    if (key === shownNotes) return;
    shownNotes = key;
    const rescue = () => button('Download my text', () => downloadText(doc, draft.text));
    fill(notes,
      problem && banner('bad', draft.unsent ? `Your latest typing is not saved. ${problem} Keep this tab open.` : problem, draft.unsent && rescue()),
      orphaned && banner('bad', 'Someone deleted this while you were writing. Your text is still here.', button('Bring it back with my text', () => draft.sync({ revive: true })), rescue()),
      moved && banner('warn', ['Someone moved this, so open it in its new place to go on writing. What you had typed follows it, or waits under ', link('#/review', 'To review'), ' if it cannot.']),
      notice && banner('warn', notices[notice], link(docHref(doc, 'history'), 'Open history', '.button'), button('Dismiss', () => {
        notice = null;
        drawNotes();
      })));
  }

  /** @param {boolean} is */
  function undercut(is) {
    if (is || notice === 'undercut') notice = is ? 'undercut' : null;
    if (!is) drawNotes();
  }

  /** @param {import('./draft.js').News} news */
  function update({ steps = [], overlap, conflicted }) {
    if (draft.failure?.code === 'not_text' && !draft.unsent) {
      closing.abort();
      return notText();
    }
    if (draft.doc.held_back && !draft.replica) {
      closing.abort();
      return heldBack();
    }
    sheet.bind();
    passages?.place();
    if (sought && draft.replica) {
      const at = locate(sheet.view.state.doc.toString(), sought);
      sought = undefined;
      if (at) sheet.view.dispatch({ effects: EditorView.scrollIntoView(at.from, { y: 'center' }) }); // Were it selected, a stray key would replace it.
    }
    sheet.showCarets(steps, nameOf);
    if (conflicted) notice = null; // the conflict's own banner says more
    else if (overlap && writable) notice ??= 'overlap';
    const { state, text } = draft;
    showState(state, draft.doc);
    showChip(chip, state, draft.doc);
    words.textContent = count(text.match(/[\p{L}\p{N}]\S*/gu)?.length ?? 0, 'word');
    drawNotes();
    showConflicts();
    render(text);
  }

  const { scrollDOM, contentDOM } = sheet.view;
  scrollDOM.addEventListener('scroll', () => {
    const room = contentDOM.offsetHeight - parseFloat(getComputedStyle(contentDOM).paddingBottom) - scrollDOM.clientHeight;
    if (room > 0) preview.scrollTop = (scrollDOM.scrollTop / room) * (preview.scrollHeight - preview.clientHeight);
  });

  const format = (/** @type {string | Node} */ label, /** @type {string} */ title, /** @type {() => void} */ action) => button(label, action, { style: '.plain', title, 'aria-label': title });
  const spelling = { title: 'Some browsers send the text to their maker to check it.', onchange: (/** @type {{ target: HTMLInputElement }} */ e) => sheet.checkSpelling(e.target.checked) };
  fill(el, h('.editor', h('.toolbar',
    h('.actions', writable && markdown && h('.formats',
      format(h('b', 'B'), 'Bold', () => sheet.wrap('**')), format(h('i', 'I'), 'Italic', () => sheet.wrap('*')),
      format('H', 'Heading', () => sheet.startLine('## ')), format('“', 'Quotation', () => sheet.startLine('> ')), format('•', 'List', () => sheet.startLine('- '))),
    words, !writable && h('span.tag', 'Read only')),
    h('.actions', writable && checkbox('Spelling', spelling), layouts)),
  chip, panes, h('.notes', { role: 'alert' }, clashes, questions, notes)));

  draft.addEventListener('change', (event) => update(/** @type {CustomEvent} */ (event).detail), { signal });
  listen(signal, (/** @type {object} */ event) => aboutDocument(doc.resource)(event) && draft.poke());
  if (draft.replica) update({});
  draft.sync();
}

/**
 * @param {HTMLElement} panes
 * @param {boolean} writable
 * @param {boolean} selects whether the user works in the source, if only to comment
 * @param {() => void} hidden is called when the source goes out of sight
 */
function modes(panes, writable, selects, hidden) {
  const buttons = [['write', writable ? 'Write' : 'Source'], ['both', 'Both'], ['read', 'Preview']].map(([mode, label]) => button(label, () => choose(mode), { 'data-key': mode }));
  const choose = (/** @type {string} */ mode) => {
    panes.dataset.mode = mode;
    if (mode === 'read') hidden();
    for (const b of buttons) b.ariaPressed = String(b.dataset.key === mode);
  };
  choose(!selects ? 'read' : matchMedia('(min-width: 1000px)').matches ? 'both' : 'write');
  return h('.segments', { role: 'group', 'aria-label': 'Layout' }, buttons);
}
