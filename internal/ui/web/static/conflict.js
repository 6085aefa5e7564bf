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
 * @typedef {(before: string, after: string) => boolean} Reword changes a passage, if it is still there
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
 * Cuts a comparison at the line ends that both sides have, and keeps the passages that differ.
 * @param {Span[]} compared
 */
function passages(compared) {
  /** @type {Span[][]} */
  const found = [[]];
  for (const span of compared) {
    const [first, ...rest] = span.kind ? [span.text] : span.text.split('\n');
    found[found.length - 1].push({ ...span, text: first });
    found.push(...rest.map((text) => [{ text }]));
  }
  return found.filter((passage) => passage.some((span) => span.kind));
}

/**
 * @param {Draft} draft
 * @param {Conflict} conflict
 * @param {Reword} [reword]
 */
async function decide(draft, { kept, other, copy }, reword) {
  const compare = () => call('compare', { ...ref(draft.doc), from: kept, to: other, clash: true });
  const compared = await compare();
  const choices = passages(compared.spans ?? []).map((passage) => {
    const [here, there] = ['ins', 'del'].map((kind) => passage.filter((span) => span.kind !== kind).map((span) => ({ text: span.text.replaceAll('\r', ''), kind: span.kind && 'mark' })));
    const words = (/** @type {Span[]} */ side) => side.map((span) => span.text).join('');
    const choose = (/** @type {string} */ text) => () => use?.replaceWith(h('small', reword?.(words(here), text)
      ? 'It is in the document now.' : 'That passage is no longer as it was. Copy the words in by hand.'));
    /** @type {HTMLElement | undefined} */
    const use = reword && h('.actions', button('Use the copy’s wording', choose(words(there))),
      Boolean(words(here).trim() && words(there).trim()) && button('Keep both', choose(`${words(here)}\n\n${words(there)}`)));
    return h('.wordings', h('small', 'In the document'), h('p', { dir: 'auto' }, spans(here)), h('small', 'In the copy'), h('p', { dir: 'auto' }, spans(there)), use);
  });
  await dialog({
    title: 'Which wording is right?',
    body: [choices, h('p', 'The copy is ', link(docHref(copy), named(baseName(copy.path))), '. Both wordings stay in the history.')],
    action: Boolean(reword) && 'Finish, and delete the copy',
    opened: ({ form, closed }) => {
      const close = () => form.closest('dialog')?.close();
      form.querySelector('a')?.addEventListener('click', close);
      listen(closed, (/** @type {object} */ event) => aboutErasure(event) && compare().catch(close));
    },
    submit: () => settled(draft.doc).then(() => call('delete', ref(copy))),
  });
}
