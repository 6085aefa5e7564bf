// @ts-check
// Says when what a page shows may be old, and which of the user's changes other peers have not confirmed.
import { banner, fill, h, named } from './dom.js';
import { fromStore, rootOf, store } from './store.js';
import { capital, count, list, scopeName, when } from './words.js';

/** @typedef {{ space: string, name?: string, state: string, reason?: string, last_sync?: string, removed?: boolean, pending?: { kind: string }[] }} Status */

/** @returns {Status[]} */
const statuses = () => store.spaces;
const nameOf = (/** @type {Status} */ status) => (rootOf(status.space) ? scopeName(rootOf(status.space)) : status.name || 'a space');

/** A comparison takes a moment, and is not worth a notice. */
const isStale = (/** @type {Status} */ status) => !status.removed && ['offline', 'behind'].includes(status.state);

/** @param {Status} status */
export const asOf = (status) => (status.last_sync ? `as of ${when(status.last_sync)}` : 'may be incomplete');

const standing = (/** @type {Status} */ status) => `${status.state === 'offline' ? 'offline' : 'not up to date'}, ${asOf(status)}`;

/**
 * A tag for a page about one space. It is empty while the space is current.
 * @param {AbortSignal} signal
 * @param {string} space
 */
export function staleTag(signal, space) {
  const el = h('span.stale', { role: 'status' });
  const pick = () => statuses().filter((s) => s.space === space && isStale(s)).map((s) => [standing(s), s.reason]);
  fromStore(signal, pick, (/** @type {string[][]} */ stale) => fill(el, stale.map(([text, reason]) => h('span.tag.warn', { title: reason }, capital(text)))));
  return el;
}

/**
 * A banner for a page that draws on every space.
 * @param {AbortSignal} signal
 */
export function staleBanner(signal) {
  const el = h('', { role: 'status' });
  const pick = () => statuses().filter(isStale).map((s) => `${nameOf(s)} (${standing(s)}${s.state === 'behind' && s.reason ? ': ' + s.reason : ''})`);
  fromStore(signal, pick, (/** @type {string[]} */ stale) => fill(el, stale.length > 0 && banner('note', ['Newer changes may be missing from ', named(list(stale)), '.'])));
  return el;
}

/** @type {Record<string, string[]>} */
const changeWords = {
  revocation: ['removal', 'removals'],
  retirement: ['retired device', 'retired devices'],
  'change of the lease': ['change to the time limit for removals', 'changes to the time limit for removals'],
  'change of owners': ['change of owners', 'changes of owners'],
  'removal of a host': ['removal of a host', 'removals of hosts'],
  'change to a public copy': ['change to a public copy', 'changes to public copies'],
};

/** Banners for every page, since until a removal is confirmed the person may still be getting documents. */
export function pendingBanners() {
  const el = h('.outage', { role: 'status' });
  const pick = () => statuses().filter((s) => s.pending?.length).map((s) => [nameOf(s), list([...Map.groupBy(s.pending ?? [], (change) => change.kind)]
    .map(([kind, all]) => {
      const [one, many] = changeWords[kind] ?? ['change of a setting', 'changes of settings'];
      return count(all.length, one, many);
    }))]);
  fromStore(undefined, pick, (/** @type {string[][]} */ spaces) => fill(el, spaces.map(([name, changes]) => banner('warn',
    [h('strong', 'Pending in ', named(name), `: ${changes}. `), 'Until other peers confirm it, they go on as before. Keep this device online.']))));
  return el;
}
