// @ts-check
// Tells how far a change that takes access away has come.
import { banner, h } from './dom.js';
import { dialog } from './ui.js';
import { count, list } from './words.js';

/**
 * @typedef {{device: string, name?: string, host?: boolean}} Holder
 * @typedef {{confirmed: boolean, hosts: number, held_by: Holder[]}} Confirmation
 * @typedef {{code: string, message: string}} Failure
 */

/**
 * Who else has a change, as a sentence.
 * @param {Confirmation} confirmation
 */
export function heldBy({ confirmed, hosts, held_by }) {
  const have = held_by.filter((holder) => holder.host).length;
  if (hosts) return confirmed ? 'The hosts have confirmed it.' : `So far it is on ${have} of ${count(hosts, 'host')}.`;
  const names = [...new Set(held_by.map((holder) => holder.name || 'an unnamed colleague'))];
  return `The space has no hosts, and ${names.length ? `it has reached devices of ${list(names)}` : 'only this device has it so far'}.`;
}

/**
 * Says that a change stands, and that others may not know of it yet.
 * @param {string} progress
 */
export const showPending = (progress) => dialog({
  title: 'Not confirmed yet',
  body: [
    banner('warn', `This is done on this device, but others go on as before until it reaches them. ${progress}`),
    h('p', 'Keep this device online. It goes on trying, and the change is shown as pending until it is confirmed.'),
  ],
});

/**
 * A change that is made but not confirmed is no failure: it resolves to {pending}.
 * @template T
 * @param {Promise<T>} change
 * @returns {Promise<T | {pending: string}>}
 */
export const orPending = (change) => change.catch((/** @type {Failure} */ error) => (error.code === 'timeout' ? { pending: `It is ${error.message}.` } : Promise.reject(error)));

/**
 * Opens a dialog whose action is such a change, and follows it with a warning if that is pending.
 * @param {{title: unknown, body: unknown, action: string, danger?: boolean, submit: (form: Record<string, string>) => Promise<object>}} form
 */
export async function changeDialog(form) {
  const done = await dialog({ ...form, submit: (/** @type {Record<string, string>} */ values) => orPending(form.submit(values)) });
  if (!done?.pending) return done;
  await showPending(done.pending);
}
