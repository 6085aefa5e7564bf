// @ts-check
// Tells how far a change that takes access away has come.
import { banner, fill, h } from './dom.js';
import { fromStore, store } from './store.js';
import { dialog } from './ui.js';
import { count, list } from './words.js';

/**
 * @typedef {{device: string, name?: string, host?: boolean}} Holder
 * @typedef {{confirmed: boolean, hosts: number, held_by: Holder[], lease_days?: number}} Confirmation
 * @typedef {{code: string, message: string}} Failure
 */

/**
 * Who else has a change, as a sentence.
 * @param {Confirmation} confirmation
 */
export function heldBy({ confirmed, hosts, held_by, lease_days }) {
  const have = held_by.filter((holder) => holder.host).length;
  const late = lease_days ? ` A device that is disconnected can go on as before for ${count(lease_days, 'day')}.` : '';
  if (hosts) return confirmed ? `The hosts have confirmed it.${late}` : `So far it is on ${have} of ${count(hosts, 'host')}.`;
  const names = [...new Set(held_by.map((holder) => holder.name || 'an unnamed colleague'))];
  return `The space has no hosts, and ${names.length ? `it has reached devices of ${list(names)}` : 'only this device has it so far'}.`;
}

/** @typedef {{space: string, removed?: boolean, pending?: {record: string, kind: string}[]}} Status */

/** @returns {Status[]} */
const statuses = () => store.spaces;

/**
 * Reports whether all the user's changes in a space are confirmed. Those of someone who was removed meanwhile may never be.
 * @param {string} space
 * @param {boolean} [leaving] The user's own removal is among them.
 */
export function isSettled(space, leaving = false) {
  const status = statuses().find((s) => s.space === space);
  return (leaving || Boolean(status && !status.removed)) && !status?.pending?.length;
}

/**
 * Shows one thing while a change is pending, and another from when it is confirmed.
 * @param {AbortSignal} signal
 * @param {() => boolean} confirmed Looks in the store.
 * @param {unknown} pending
 * @param {unknown} after
 */
export function untilConfirmed(signal, confirmed, pending, after) {
  const el = h('.stack', { role: 'status' });
  let seen = false;
  fromStore(signal, () => (seen ||= !store.failure && confirmed()), () => fill(el, seen ? after : pending));
  return el;
}

/**
 * Says that a change stands, and that others may not know of it yet, until they do.
 * @param {string} progress
 * @param {() => boolean} confirmed
 * @param {unknown} [details] They are shown throughout.
 */
export async function showPending(progress, confirmed, details) {
  const closed = new AbortController();
  await dialog({
    title: untilConfirmed(closed.signal, confirmed, 'Not confirmed yet', 'Confirmed'),
    body: [details, untilConfirmed(closed.signal, confirmed, [
      banner('warn', `This is done on this device, but others go on as before until it reaches them. ${progress}`),
      h('p', 'Keep this device online. It goes on trying, and the change is shown as pending until it is confirmed.'),
    ], banner('good', 'Enough of the other peers have it now. This device need not stay online for it.'))],
  });
  closed.abort();
}

/**
 * A change that is made but not confirmed is no failure: it resolves to {pending}.
 * @template T
 * @param {Promise<T>} change
 * @returns {Promise<T | {pending: string}>}
 */
export const orPending = (change) => change.catch((/** @type {Failure} */ error) => (error.code === 'timeout' ? { pending: `It is ${error.message}.` } : Promise.reject(error)));

/**
 * Opens a dialog whose action is such a change, and follows it with a warning if that is pending.
 * @param {{title: unknown, body: unknown, action: string, danger?: boolean, until?: AbortSignal, submit: (form: Record<string, string>) => Promise<object>}} form
 */
export async function changeDialog(form) {
  const changes = (/** @type {Status} */ s) => (s.pending ?? []).filter((change) => change.kind !== 'change to a public copy').map((change) => change.record);
  const earlier = new Set(statuses().flatMap(changes));
  const done = await dialog({ ...form, submit: (/** @type {Record<string, string>} */ values) => orPending(form.submit(values)) });
  if (!done?.pending) return done;
  // What waits may also be no change of access, such as a write to a full disk. The store says nothing of that.
  const spaces = statuses().filter((s) => changes(s).some((record) => !earlier.has(record))).map((s) => s.space);
  await showPending(done.pending, () => spaces.length > 0 && spaces.every((space) => isSettled(space)));
}
