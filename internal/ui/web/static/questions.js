// @ts-check
// Shows what merges ask of a story's writers, and takes their answers.
import { call, ref } from './api.js';
import { banner, fill, h, link, named } from './dom.js';
import { reviewKinds } from './registry.js';
import { aboutDocument, aboutScope, coalesced, listen, live, may, sleep, store, update } from './store.js';
import { button, reviewCard } from './ui.js';
import { docHref } from './words.js';

/**
 * @typedef {{ question: string, scope: string, resource: string, path: string, holds?: boolean, words?: string[], held_out?: boolean, mine?: boolean, sentences?: string[] }} Question
 */

/** @param {string[]} texts */
const quoted = (texts) => texts.flatMap((text) => [' ', h('q', { dir: 'auto' }, text)]);

/** @param {Question} question */
function asks({ holds, words = [], held_out, mine, sentences = [] }) {
  if (held_out) return [`A passage${mine ? ' of yours' : ''} was held out of the story, and waits in a copy. It has words that a colleague took out, which not all readers have seen.`, ...quoted(words)];
  return [
    ...(holds ? ['This story is kept from new readers, since it has words that a colleague took out, or names that may stand for them. Take them out, or keep them.', ...quoted(words), ' '] : []),
    ...(sentences.length ? ['Two people separately changed this, or what it stands under or cites, so check how it reads.', ...quoted(sentences)] : []),
  ];
}

/**
 * Keeps a banner in el for each open question of a document.
 * @param {HTMLElement} el
 * @param {AbortSignal} signal
 * @param {import('./draft.js').Doc} doc
 */
export function questionBanners(el, signal, doc) {
  /** @type {Question[]} */
  let shown = [];
  /** @param {Question} question */
  const action = (question) => (question.resource !== doc.resource ? link(docHref(question), 'Open the copy', '.button')
    : button(question.holds ? 'Keep the words' : 'It reads well', async () => {
      await call('questions/answer', { ...ref(question), questions: [question.question] });
      reload();
    }));
  const reload = live({
    signal,
    when: (/** @type {object} */ event) => [doc, ...shown].some(({ resource }) => aboutDocument(resource)(event)),
    load: () => call('questions', ref(doc)),
    failed: () => {}, // the editor reports for itself
    draw: (/** @type {Question[]} */ open) => {
      fill(el, open.map((question) => banner('warn', asks(question), action(question))));
      shown = open;
    },
  });
}

const shortestGap = 1000;
const restFactor = 50; // The peer rests this many times as long as it took to answer.
const longestRest = 5000; // One slow answer must not leave the inbox out of date for minutes.

/** @returns {Question[]} one for each document that the user may write in, and that is kept from new readers */
const holds = () => [...Map.groupBy(/** @type {Question[]} */ (store.holds ?? []).filter((q) => may('write', q.scope)), (q) => q.resource).values()].map(([first]) => first);

export const isHeld = (/** @type {{ resource: string }} */ { resource }) => holds().some((q) => q.resource === resource);

/** Keeps the store's holds current for good. It has none of their words, which may be erased at any time. */
export function followHolds() {
  const load = async () => {
    /** @type {Question[] | undefined} */
    const open = await call('questions', {}).catch(() => {}); // the overview reports an outage
    if (open) update({ holds: open.filter((q) => q.holds && !q.held_out).map(({ question, scope, resource, path }) => ({ question, scope, resource, path })) });
  };
  const paced = coalesced(async () => {
    const began = performance.now();
    await load();
    await sleep(Math.min(longestRest, restFactor * (performance.now() - began)));
  }, shortestGap);
  listen(undefined, (/** @type {{ kind: string }} */ event) => {
    if (event.kind === 'erased' || event.kind === 'scope_lost') update({ holds: [] });
    if (aboutScope('')(event)) paced();
  });
  paced();
}

reviewKinds.push({
  pick: holds,
  card: (/** @type {Question} */ question) => reviewCard('A story is kept from new readers',
    h('p', named(question.path), ' has words that a colleague took out, or names that may stand for them. Take them out, or keep them.'),
    link(docHref(question), 'Open it', '.button')),
});
