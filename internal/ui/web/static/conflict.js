// @ts-check
// Shows the wordings of a paragraph that two people changed while apart, and lets a person choose.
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
 * @typedef {{ here: Span[], there: Span[], suggestion?: string, passage: Passage }} Choice
 * @typedef {(passage: Passage, wording: string) => boolean} Reword changes a passage, if it is still there
 */

const blank = '[...]';

/**
 * Keeps a banner in el while any conflict's copy has not been deleted. Returns the function to call when the draft has changed.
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
    draw: (/** @type {Conflict[]} */ open) => fill(el, open.length > 0 && banner('warn',
      ['Two people made changes while apart that do not merge. One wording is here, and the other is in a copy. Check for words that either took out.',
        open.length > 1 && ` There are ${open.length} such copies, to compare one after another.`],
      button('Compare wordings', () => decide(draft, open[0], reword)))),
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

const words = (/** @type {Span[]} */ side) => side.map((span) => span.text).join('');

/**
 * Returns what there is to choose in the draft as it is now.
 * @param {Draft} draft
 * @param {string} kept the version that settled the conflict
 * @param {string} other the version that lost it
 * @returns {Promise<Choice[]>}
 */
async function openChoices(draft, kept, other) {
  /** @type {{passages?: Span[][], suggestions?: Record<number, string>}} */
  const { passages = [], suggestions = {} } = await call('compare', { ...ref(draft.doc), from: kept, to: other, clash: true, now: draft.text });
  const without = (/** @type {Span[]} */ passage, /** @type {string} */ kind) => passage.filter((span) => span.kind !== kind).map((span) => ({ text: span.text, kind: span.kind && 'mark' }));
  const texts = passages.map((passage) => words(without(passage, 'ins')));
  return passages.flatMap((passage, i) => (passage.some((span) => span.kind) ? {
    here: without(passage, 'ins'),
    there: without(passage, 'del'),
    suggestion: suggestions[i],
    passage: { lead: texts.slice(0, i).join(''), text: texts[i], trail: texts.slice(i + 1).join('') },
  } : []));
}

/**
 * @param {Draft} draft
 * @param {Conflict} conflict
 * @param {Reword} [reword]
 */
async function decide(draft, { kept, other, copy }, reword) {
  const list = h('');
  let choosing = Promise.resolve();
  /** @param {Choice[]} choices @param {string} [news] */
  const draw = (choices, news) => fill(list, news && h('p', { role: 'status' }, news), choices.map(offer),
    choices.length === 0 && h('p', 'There is nothing left to choose.'));
  /** @param {Choice} choice */
  function offer(choice) {
    const [here, there] = [words(choice.here), words(choice.there)];
    // A colleague may have chosen meanwhile, so the choice is looked up again.
    const apply = async (/** @type {(passage: Passage) => string} */ wording) => {
      const like = (await openChoices(draft, kept, other)).filter((now) => words(now.here) === here && words(now.there) === there);
      const passage = (like.length === 1 ? like[0] : like.find((now) => now.passage.lead === choice.passage.lead))?.passage;
      const done = passage && reword?.(passage, wording(passage));
      draw(await openChoices(draft, kept, other), done ? 'It is in the document now.' : 'That passage has changed meanwhile.');
    };
    const choose = (/** @type {(passage: Passage) => string} */ wording) => () => (choosing = apply(wording));
    const show = (/** @type {Span[]} */ side) => (words(side).trim() ? h('p', { dir: 'auto' }, spans(side)) : h('p.muted', 'Nothing'));
    const { suggestion } = choice;
    return h('.wordings', h('small', 'In the document'), show(choice.here), h('small', 'In the copy'), show(choice.there),
      suggestion && [h('small', 'With both changes. Nobody wrote this, so check that it is true'), show([{ text: suggestion }])],
      reword && h('.actions', suggestion && button('Use both changes', choose(() => suggestion)), button('Use the copy’s wording', choose(() => there)),
        Boolean(here.trim() && there.trim()) && button('Keep both', choose((passage) => both(passage, there)))));
  }
  await openChoices(draft, kept, other).then(draw, (error) => (error.code === 'not_found'
    ? fill(list, h('p', 'The two versions can no longer be compared here. The other wording is in the copy.')) : Promise.reject(error)));
  await dialog({
    title: 'Which wording is right?',
    body: [list, h('p', 'The copy is ', link(docHref(copy), named(baseName(copy.path))), '. Both wordings stay in the history.')],
    action: Boolean(reword) && 'Finish, and delete the copy',
    opened: ({ form, closed }) => {
      const close = () => form.closest('dialog')?.close();
      form.querySelector('a')?.addEventListener('click', close);
      listen(closed, (/** @type {object} */ event) => aboutErasure(event) && openChoices(draft, kept, other).catch(close));
    },
    submit: async () => {
      await choosing;
      await settled(draft.doc);
      return (await leavesBlanks(draft.text)) && call('delete', ref(copy));
    },
  });
}

/**
 * Reports whether a text has no blanks, or the user wants to keep them.
 * @param {string} text
 */
async function leavesBlanks(text) {
  const lines = text.split('\n').filter((line) => line.includes(blank));
  return lines.length === 0 || Boolean(await dialog({
    title: `The text still has ${blank}`,
    body: [h('p', 'It may stand for words that someone took out.'), lines.map((line) => h('blockquote', { dir: 'auto' }, line))],
    action: 'Finish anyway',
  }));
}
