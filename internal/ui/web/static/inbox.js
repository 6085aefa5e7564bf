// @ts-check
// What others have said and changed, and the user has not read.
import { call, ref } from './api.js';
import { avatar, banner, fill, h, link, named } from './dom.js';
import { marked } from './history.js';
import { latestAnswer } from './latest.js';
import { aboutErasure, coalesced, fromStore, listen, may, scopeOf, sleep, store, update } from './store.js';
import { button, dialog, report } from './ui.js';
import { count, docHref, explain, personName, place, scopeHref, when } from './words.js';

/**
 * @typedef {{
 *   entry: string, kind: string, scope: string, resource: string, path: string, author: string, author_name?: string, passed_on?: boolean,
 *   time: string, count: number, thread?: string, text?: string, from?: string, to?: string, deleted?: boolean,
 * }} Entry
 * @typedef {{ entries: Entry[], more?: number, unknown?: number, failure?: string }} Inbox
 */

const shortestGap = 2000;
const longestGap = 20000;
const restFactor = 50; // Between those, the peer rests this many times as long as it took to answer.

let limit = 100;

/** @returns {Inbox} */
export const inbox = () => store.inbox ?? { entries: [] };

const isFromSource = (/** @type {Entry} */ e) => !e.thread && store.source_spaces.includes(e.scope);
const isForYou = (/** @type {Entry} */ e) => Boolean(e.thread) || isFromSource(e);

/** The entries that are addressed to the user. */
export const forYou = () => inbox().entries.filter(isForYou);

let asked = 0;
let answered = 0;

async function load() {
  const turn = ++asked;
  const answer = await call('inbox', { limit, only_entries: true }).catch((error) => ({ entries: [], failure: explain(error) }));
  if (turn < answered) return;
  answered = turn;
  update({ inbox: answer });
}

const reload = coalesced(load, 0);

/** @param {Entry[]} entries */
const markRead = async (entries) => void (entries.length > 0 && (await call('inbox/read', { entries: entries.map((e) => e.entry) }).then(reload)));

/** The changes to the document whose text an address shows, or to its conversation. */
const changesAt = (/** @type {string} */ hash) => inbox().entries.filter((e) => (e.kind === 'change' && `${hash}//`.startsWith(docHref(e, '', ''))) || (isFromSource(e) && hash === scopeHref(e.scope, 'conversation')));

/**
 * A document's changes are read when it is opened and when it is left. Marking each as it comes would keep the home peers busy.
 * @param {string[]} hashes
 */
const readAt = (...hashes) => load().then(() => markRead(hashes.flatMap(changesAt))).catch(() => {}); // they then stay unread

/**
 * Keeps the store's inbox current for good.
 * @param {() => boolean} evenIfHidden
 */
export async function followInbox(evenIfHidden) {
  listen(undefined, (/** @type {{ kind: string }} */ event) => (aboutErasure(event) || event.kind === 'scope_lost') && reload());
  addEventListener('hashchange', ({ oldURL }) => oldURL && readAt(new URL(oldURL).hash, location.hash)); // a repeated search sends one with none
  if (!document.hidden) await readAt(location.hash);
  for (;;) {
    const began = performance.now();
    if (!document.hidden || evenIfHidden()) await reload();
    const took = performance.now() - began;
    await sleep(Math.min(Math.max(shortestGap, took * restFactor), longestGap));
  }
}

/** @type {Record<string, string>} */
const deeds = {
  mention: 'mentioned you in', suggestion: 'suggested a change to', reply: 'replied in', comment: 'commented on',
  accepted: 'accepted a suggestion in', declined: 'declined a suggestion in', import: 'changed',
};

/** @param {Entry} e */
function doer(e) {
  if (e.passed_on) return scopeOf(e.scope)?.for_guest ? 'The team' : 'A guest';
  return personName({ [e.author]: e.author_name }, e.author);
}

/** @param {Entry} e */
const deed = (e) => deeds[e.kind] ?? (e.deleted ? 'deleted or moved' : e.from || e.passed_on ? 'changed' : 'added');

/** @param {Entry} e */
export const headline = (e) => h('span', named(doer(e)), ` ${deed(e)} `, named(e.path), e.kind === 'import' && ` and ${count(e.count - 1, 'other document')}`);

/** @param {Entry} e */
async function showDifference(e) {
  const [body, gone] = [h('.prose.plain-text', { dir: 'auto' }), new AbortController()];
  const show = latestAnswer(body);
  const compare = () => show(() => call('compare', { ...ref(e), path: e.path, from: e.from, to: e.to }),
    (/** @type {any} */ result) => fill(body, result.readable ? marked(result.spans) : h('p.muted', 'This kind of file cannot be compared here.')));
  compare();
  await dialog({
    title: headline(e),
    body,
    until: gone.signal,
    opened({ closed }) {
      listen(closed, (/** @type {{ kind: string }} */ event) => aboutErasure(event) && call('document', ref(e)).then(compare, (error) => (error.erased ? gone.abort() : compare())));
      fromStore(closed, () => scopeOf(e.scope)?.level, () => may('read', e.scope) || gone.abort());
    },
  });
  await markRead([e]);
}

/** @param {Entry} e */
function row(e) {
  const open = link(isFromSource(e) ? scopeHref(e.scope, 'conversation') : e.kind === 'import' ? scopeHref(e.scope) : e.thread ? docHref(e, '', e.thread) : docHref(e), headline(e));
  open.addEventListener('click', () => markRead([e]).catch(report));
  return h('li.row', avatar(doer(e), e.author),
    h('span.what', open, e.text && h('span.was', named(e.text)), h('small', named(place(e.scope)), ' · ', when(e.time))),
    e.kind === 'change' && !e.deleted && (e.from || !e.passed_on) && button('See what changed', () => showDifference(e), { 'data-key': 'difference' + e.entry }),
    button('Mark as read', () => markRead([e]), { style: '.link', 'data-key': 'read' + e.entry }));
}

/**
 * @param {string} title
 * @param {Entry[]} entries
 */
const section = (title, entries) => entries.length > 0 && [
  h('.toolbar.unread', h('h2', title), button('Mark these as read', () => markRead(entries), { style: '.link', 'data-key': title })), h('ul.rows', entries.map(row))];

export function inboxSections() {
  const { entries, more, unknown, failure } = inbox();
  return [
    failure && banner('bad', failure),
    section('For you', forYou()),
    section('Changed since you last read', entries.filter((e) => !isForYou(e))),
    more && button(`Show all (${more.toLocaleString('en')} more)`, () => ((limit = 0), reload())),
    unknown && h('p.muted', `There may be more in ${count(unknown, 'document')} that this device cannot read yet.`),
  ];
}
