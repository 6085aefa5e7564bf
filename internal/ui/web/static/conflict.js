// @ts-check
// Shows the wordings of a sentence that two people changed while apart, and lets a person choose.
import { call, ref } from './api.js';
import { banner, fill, h, link, named, spans } from './dom.js';
import { settled } from './files.js';
import { aboutDocument, aboutErasure, listen, live } from './store.js';
import { button, dialog } from './ui.js';
import { baseName, docHref } from './words.js';

/**
 * @typedef {import('./draft.js').Conflict} Conflict
 * @typedef {import('./draft.js').Draft} Draft
 * @typedef {{ kind?: string, text: string }} Span
 * @typedef {import('./sheet.js').Passage} Passage
 * @typedef {(passage: Passage, wording: string) => boolean} Reword changes a passage, if it is still there
 */

/**
 * Keeps a banner in el for each conflict, until its copy is deleted. Returns the function to call when the draft has changed.
 * @param {HTMLElement} el
 * @param {AbortSignal} signal
 * @param {Draft} draft
 * @param {Reword} [reword] is left out for someone who may only read
 */
export function conflictBanners(el, signal, draft, reword) {
  const all = () => [...draft.conflicts.values()];
  let known = draft.conflicts.size;
  const reload = live({
    signal,
    when: (/** @type {object} */ event) => all().some(({ copy }) => aboutDocument(copy.resource)(event)),
    load: async () => (await Promise.all(all().map(async (conflict) => ({ ...conflict, copy: await call('document', ref(conflict.copy)).catch((error) => (error.erased ? { deleted: true } : Promise.reject(error))) })))).filter(({ copy }) => !copy.deleted),
    failed: () => {}, // the editor reports for itself
    draw: (/** @type {Conflict[]} */ open) => fill(el, open.map((conflict) => banner('warn',
      'Two people changed the same sentence while apart. One wording is here, and the other is in a copy.',
      button('Compare wordings', () => decide(draft, conflict, reword))))),
  });
  return () => known !== (known = draft.conflicts.size) && reload();
}

/**
 * Returns two wordings of a passage, one after the other.
 * @param {Passage} passage
 * @param {string} other
 */
function both({ lead, text, trail }, other) {
  const isParagraph = /(^|\n)[ \t]*$/.test(lead + text.slice(0, text.search(/\S/))) && /^[ \t]*(\n|$)/.test(text.slice(text.trimEnd().length) + trail);
  return text.trimEnd() + (isParagraph ? '\n\n' : ' ') + other.trim() + text.slice(text.trimEnd().length);
}

/**
 * @param {Draft} draft
 * @param {Conflict} conflict
 * @param {Reword} [reword]
 */
async function decide(draft, { kept, other, copy }, reword) {
  const compare = () => call('compare', { ...ref(draft.doc), from: kept, to: other, clash: true });
  /** @type {Span[][]} */
  const passages = (await compare()).passages ?? [];
  const without = (/** @type {Span[]} */ passage, /** @type {string} */ kind) => passage.filter((span) => span.kind !== kind).map((span) => ({ text: span.text.replaceAll('\r', ''), kind: span.kind && 'mark' }));
  const words = (/** @type {Span[]} */ side) => side.map((span) => span.text).join('');
  const chosen = passages.map((passage) => words(without(passage, 'ins')));
  const choices = passages.flatMap((passage, i) => {
    if (!passage.some((span) => span.kind)) return [];
    const [here, there] = [without(passage, 'ins'), without(passage, 'del')];
    const choose = (/** @type {(passage: Passage) => string} */ wording) => () => {
      const now = { lead: chosen.slice(0, i).join(''), text: chosen[i], trail: chosen.slice(i + 1).join('') };
      const done = reword?.(now, wording(now));
      if (done) chosen[i] = wording(now);
      use?.replaceWith(h('small', done ? 'It is in the document now.' : 'That passage is no longer as it was. Copy the words in by hand.'));
    };
    /** @type {HTMLElement | undefined} */
    const use = reword && h('.actions', button('Use the copy’s wording', choose(() => words(there))),
      Boolean(words(here).trim() && words(there).trim()) && button('Keep both', choose((now) => both(now, words(there)))));
    const show = (/** @type {Span[]} */ side) => (words(side).trim() ? h('p', { dir: 'auto' }, spans(side)) : h('p.muted', 'Nothing'));
    return h('.wordings', h('small', 'In the document'), show(here), h('small', 'In the copy'), show(there), use);
  });
  await dialog({
    title: 'Which wording is right?',
    body: [choices, passages.length > 0 && choices.length === 0 && h('p', 'The document has the changes of both, so there is nothing to choose.'), h('p', 'The copy is ', link(docHref(copy), named(baseName(copy.path))), '. Both wordings stay in the history.')],
    action: Boolean(reword) && 'Finish, and delete the copy',
    opened: ({ form, closed }) => {
      const close = () => form.closest('dialog')?.close();
      form.querySelector('a')?.addEventListener('click', close);
      listen(closed, (/** @type {object} */ event) => aboutErasure(event) && compare().catch(close));
    },
    submit: () => settled(draft.doc).then(() => call('delete', ref(copy))),
  });
}
