// @ts-check
// Takes a name out of a story, its history, its comments and its copies, after showing each place that has it.
import { call, ref } from './api.js';
import { banner, h, named } from './dom.js';
import { settled } from './files.js';
import { checkbox, dialog, field } from './ui.js';
import { list } from './words.js';

/**
 * @typedef {{scope: string, resource: string, path: string}} Doc
 * @typedef {{before: string, words: string, after: string}} Excerpt
 * @typedef {{scope_path: string, resource: string, path: string, relation: string, fate: string, summary: string, excerpts?: Excerpt[]}} Place
 * @typedef {{shown?: string, places: Place[], similar: string[], stale?: boolean, confirmed: boolean, pending: import('./confirmation.js').Holder[]}} Redaction
 */

/** @type {Record<string, string>} */
const relations = {
  moved: 'before or after a move', copy: 'a copy', conflict_copy: 'a conflict copy', namesake: 'has had the same name',
  guest: 'a guest’s copy', public: 'the public copy', none: 'another document',
};

/** @param {Place} place */
const placeItem = ({ fate, summary, excerpts = [] }) => h('li', fate === 'stays' ? h('strong', summary) : summary,
  excerpts.map(({ before, words, after }) => h('p.snippet.muted', { dir: 'auto' }, before, h('mark', words), after)));

/**
 * Lists the places under their documents.
 * @param {Place[]} places
 */
function placeList(places) {
  return [...new Set(places.map((place) => place.resource))].map((resource) => {
    const own = places.filter((place) => place.resource === resource);
    const { scope_path, path, relation } = own[0];
    return h('section', resource && h('h3', named(`${scope_path}: ${path || 'a document that you cannot read'}`), relations[relation] && ` (${relations[relation]})`),
      h('ul', own.map(placeItem)));
  });
}

const staleNote = (/** @type {Redaction} */ { stale }) => stale
  && banner('warn', 'This device is out of touch, so colleagues may have written more. Redact again once it has caught up.');

/**
 * Asks for the words, and resolves to the places that have them.
 * @param {Doc} doc
 * @param {string[]} words
 * @param {AbortSignal} until
 * @returns {Promise<{words: string[], preview: Redaction} | undefined>}
 */
function askForWords(doc, words, until) {
  return dialog({
    title: 'Redact',
    until,
    body: [
      field('Names or phrases to take out, one to a line',
        h('textarea', { name: 'words', rows: 3, required: true, autofocus: true, spellcheck: 'false', dir: 'auto' }, words.join('\n')),
        'Case and accents do not matter. You see every place before anything is changed, and the words are not kept.'),
    ],
    action: 'Find the places',
    submit: async (values) => {
      const typed = String(values.words).split('\n').filter((line) => line.trim());
      await settled(doc);
      return { words: typed, preview: await call('redact', { doc: ref(doc), words: typed, dry_run: true }) };
    },
  });
}

/**
 * Shows the places, and redacts them on a yes. If they have changed, or more words were chosen, it resolves to the words to look for again.
 * @param {Doc} doc
 * @param {string[]} words
 * @param {Redaction} preview
 * @param {AbortSignal} until
 * @param {boolean} changed
 * @returns {Promise<{done?: Redaction, again?: string[]} | undefined>}
 */
function askForYes(doc, words, preview, until, changed) {
  const more = preview.similar.map((word) => checkbox(named(word), {}));
  const chosen = () => preview.similar.filter((_, i) => more[i].querySelector(':checked'));
  const action = preview.shown ? 'Redact' : 'Look again';
  return dialog({
    title: preview.shown ? 'Redact these places?' : 'Nothing to redact',
    until,
    body: [
      changed && banner('warn', 'Nothing was changed yet: the places are no longer those that you saw. Look at them again.'),
      preview.places.length ? placeList(preview.places) : h('p', 'No place has the words.'),
      more.length > 0 && h('fieldset', h('legend', 'These are like the words, and stay unless you choose them too'), more),
      staleNote(preview),
      preview.shown && banner('warn', 'What is erased goes on every colleague’s device and on the hosts, and cannot be brought back. This does not reach what someone has downloaded.'),
    ],
    action: (Boolean(preview.shown) || more.length > 0) && action,
    danger: Boolean(preview.shown),
    opened: ({ form, confirm }) => form.addEventListener('change', () => (confirm.textContent = chosen().length ? 'Look again' : action)),
    submit: async () => {
      if (chosen().length || !preview.shown) return { again: [...words, ...chosen()] };
      try {
        return { done: await call('redact', { doc: ref(doc), words, shown: preview.shown }) };
      } catch (error) {
        if (/** @type {{code?: string}} */ (error).code !== 'conflict') throw error;
        return { again: words };
      }
    },
  });
}

/** @param {Redaction} done */
function showResult(done) {
  const left = done.places.filter((place) => place.fate === 'stays');
  const away = [...new Set(done.pending.map((holder) => holder.name || (holder.host ? 'a host' : 'an unnamed colleague')))];
  return dialog({
    title: !done.confirmed ? 'Redacted here, but not confirmed yet' : left.length ? 'Redacted, but not everywhere' : 'Redacted',
    body: [
      done.confirmed ? h('p', 'The hosts have confirmed it.') : banner('warn', 'Others keep the words until it reaches them. Keep this device online.'),
      away.length > 0 && h('p', `It will be redacted when these are next online: ${list(away)}.`),
      left.length > 0 && [h('p', 'The words may still be here:'), placeList(left)],
      staleNote(done),
    ],
  });
}

/**
 * @param {Doc} doc
 * @param {string} selected The words to begin with.
 * @param {AbortSignal} until
 */
export async function redact(doc, selected, until) {
  const asked = await askForWords(doc, [selected.replace(/\s+/g, ' ').trim()], until);
  if (!asked) return;
  for (let { words, preview } = asked, changed = false; ;) {
    const answer = await askForYes(doc, words, preview, until, changed);
    if (answer?.done) await showResult(answer.done);
    if (!answer?.again) return;
    [changed, words] = [answer.again === words, answer.again];
    preview = await call('redact', { doc: ref(doc), words, dry_run: true });
  }
}
