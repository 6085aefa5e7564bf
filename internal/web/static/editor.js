// The text editor, beside its preview.
import { banner, fill, h, link } from './dom.js';
import { openDraft } from './draft.js';
import { downloadText, isMarkdown } from './files.js';
import { previewer } from './preview.js';
import { aboutDocument, listen, may } from './store.js';
import { button, checkbox } from './ui.js';
import { count, docHref, explain } from './words.js';

const glowFor = 4000;

export function editor(el, pageSignal, doc, { showState, notText }) {
  const closing = new AbortController();
  const signal = AbortSignal.any([pageSignal, closing.signal]);
  const draft = openDraft(doc, signal);
  const writable = may('write', doc.scope);
  const markdown = isMarkdown(doc.path);

  const area = h('textarea', { 'aria-label': 'Text', spellcheck: 'false', readonly: true, dir: 'auto' });
  // A hidden twin behind the text gives the field its height, and shows where colleagues wrote.
  const twin = h('.twin', { 'aria-hidden': 'true', dir: 'auto' });
  const rendered = h('article.prose', { 'aria-label': 'Preview', dir: 'auto' });
  const panes = h('.panes', h('.source', h('.sheet', twin, area)), markdown && h('.rendered', rendered));
  const [notes, words] = [h('', { role: 'alert' }), h('span.muted')];
  const render = markdown ? previewer(rendered, signal, doc) : () => {};
  let [glowing, glowTimer, settleTimer, clashed, shownNotes] = [[], 0, 0, false, ''];
  let unjoined = false; // concurrent versions conflict, and what is shown is not yet written

  function drawTwin() {
    let done = 0;
    const parts = glowing.flatMap(([start, end]) => [area.value.slice(done, start), h('mark', area.value.slice(start, (done = end)))]);
    fill(twin, parts, area.value.slice(done) + '\n');
  }

  function glow(ranges) {
    glowing = ranges;
    clearTimeout(glowTimer);
    if (ranges.length) glowTimer = setTimeout(() => glow([]), glowFor);
    drawTwin();
  }

  function bringIn(edits) {
    for (const { start, end, text } of edits.toReversed()) area.setRangeText(text, start, end, 'preserve');
    let shift = 0;
    glow(edits.map(({ start, end, text }) => {
      const from = start + shift;
      shift += text.length - (end - start);
      return [from, from + text.length];
    }));
  }

  function drawNotes() {
    const problem = draft.failure && (draft.unsent || !draft.loaded) && explain(draft.failure);
    const orphaned = draft.doc.deleted && draft.unsent;
    const key = JSON.stringify([problem, orphaned, clashed, unjoined]);
    if (key === shownNotes) return;
    shownNotes = key;
    const rescue = () => button('Download my text', () => downloadText(doc.path, draft.text));
    const dismiss = () => {
      clashed = false;
      if (unjoined && writable) draft.sync(true);
      drawNotes();
    };
    fill(notes,
      problem && banner('bad', draft.unsent ? `Your latest typing is not saved. ${problem} Keep this tab open.` : problem, draft.unsent && rescue()),
      orphaned && banner('bad', 'Someone deleted this while you were writing. Your text is still here.', button('Bring it back with my text', () => draft.sync(true)), rescue()),
      clashed && banner('warn', 'Two people changed the same words. Both wordings were kept, one after the other, so check the passage.',
        link(docHref(doc, 'history'), 'Compare', '.button'), button(unjoined && writable ? 'Keep both' : 'Dismiss', dismiss)));
  }

  function update({ edits = [], first, conflicts } = {}) {
    if (draft.failure?.code === 'not_text' && !draft.unsent) {
      closing.abort();
      return notText();
    }
    if (edits.length && !first) bringIn(edits);
    if (area.value !== draft.text) {
      area.value = draft.text;
      glow([]);
    }
    if (area.readOnly && writable && draft.loaded) {
      area.readOnly = false;
      // A document that is only a title is ready to be written.
      if (/^(#.*)?\s*$/.test(draft.text)) area.focus();
      else area.setSelectionRange(0, 0);
    }
    if (conflicts !== undefined) {
      unjoined = conflicts > 0 && Boolean(draft.doc.concurrent);
      clashed ||= conflicts > 0;
      clearTimeout(settleTimer);
      // The delay is random so that two idle tabs do not both join the versions, again and again.
      if (writable && draft.doc.concurrent && !draft.doc.deleted && !conflicts) settleTimer = setTimeout(() => signal.aborted || draft.sync(true), 1000 + Math.random() * 3000);
    }
    showState(draft.stuck ? 'unsent' : draft.unsent ? 'pending' : draft.doc.state);
    words.textContent = count(draft.text.match(/[\p{L}\p{N}]\S*/gu)?.length ?? 0, 'word');
    drawNotes();
    render(draft.text);
  }

  area.oninput = () => {
    glow([]);
    draft.type(area.value.replaceAll('\0', ''));
  };
  const [source, preview] = panes.children;
  const room = (pane) => pane.scrollHeight - pane.clientHeight;
  if (preview) source.onscroll = () => (preview.scrollTop = (source.scrollTop / room(source)) * room(preview));
  area.addEventListener('compositionstart', () => (draft.composing = true));
  area.addEventListener('compositionend', () => (draft.composing = false));
  area.onkeydown = (event) => {
    const action = (event.ctrlKey || event.metaKey) && !event.altKey && !event.shiftKey
      && { s: () => draft.sync(), b: () => wrap(area, '**'), i: () => wrap(area, '*') }[event.key];
    if (!action) return;
    event.preventDefault();
    action();
  };

  const format = (label, title, action) => button(label, action, { style: '.plain', title, 'aria-label': title });
  fill(el, notes, h('.editor', h('.toolbar',
    h('.actions', writable && markdown && h('.formats',
      format(h('b', 'B'), 'Bold', () => wrap(area, '**')), format(h('i', 'I'), 'Italic', () => wrap(area, '*')),
      format('H', 'Heading', () => startLine(area, '## ')), format('“', 'Quotation', () => startLine(area, '> ')), format('•', 'List', () => startLine(area, '- '))),
    words, !writable && h('span.tag', 'Read only')),
    h('.actions',
      writable && checkbox('Spelling', { title: 'Some browsers send the text to their maker to check it.', onchange: (e) => (area.spellcheck = e.target.checked) }),
      markdown && modes(panes, writable))), panes));

  draft.addEventListener('change', (event) => update(event.detail), { signal });
  listen(signal, (event) => aboutDocument(doc.resource)(event) && draft.poke());
  if (draft.loaded) update();
  draft.sync();
}

function modes(panes, writable) {
  const choose = (mode) => {
    panes.dataset.mode = mode;
    for (const b of group.children) b.ariaPressed = String(b.dataset.key === mode);
  };
  const group = h('.segments', { role: 'group', 'aria-label': 'Layout' },
    [['write', writable ? 'Write' : 'Source'], ['both', 'Both'], ['read', 'Preview']].map(([mode, label]) => button(label, () => choose(mode), { 'data-key': mode })));
  choose(!writable ? 'read' : matchMedia('(min-width: 1000px)').matches ? 'both' : 'write');
  return group;
}

/** Replaces a range as if it were typed, which is the only way that can be undone. */
function insert(area, start, end, text) {
  area.focus();
  area.setSelectionRange(start, end);
  document.execCommand('insertText', false, text);
}

function wrap(area, sign) {
  const { selectionStart: start, selectionEnd: end } = area;
  insert(area, start, end, sign + area.value.slice(start, end) + sign);
  area.setSelectionRange(start + sign.length, end + sign.length);
}

function startLine(area, sign) {
  const caret = area.selectionStart;
  const start = area.value.slice(0, caret).lastIndexOf('\n') + 1;
  insert(area, start, start, sign);
  area.setSelectionRange(caret + sign.length, caret + sign.length);
}
