// @ts-check
// Where a space is kept, and how long a removal takes to hold everywhere.
import { call } from './api.js';
import { changeDialog } from './confirmation.js';
import { banner, fill, h } from './dom.js';
import { aboutAccess, changed, live } from './store.js';
import { button, checkbox, field, pasteBox, select } from './ui.js';
import { count } from './words.js';

/**
 * @typedef {{device: string, address?: string, connected: boolean, joining?: boolean, leaving?: boolean, provider?: string, crowded?: boolean}} Host
 * @typedef {{hosts: Host[], lease: {seconds: number}, abandon_cost: string}} Hosting
 */

/** @type {[number, string][]} */
const units = [[86400, 'day'], [3600, 'hour'], [60, 'minute'], [1, 'second']];

/** @param {number} seconds */
function length(seconds) {
  const [size, name] = units.find(([unit]) => seconds % unit === 0) ?? units[3];
  return count(seconds / size, name);
}

/** @param {Hosting} hosting */
function leaseLine({ hosts, lease: { seconds } }) {
  if (!hosts.length) return h('p.muted', 'No host keeps a copy, so changes and removals travel only while two members are online together.');
  if (!seconds) return banner('warn', 'Removals have no time limit here: a disconnected device goes on sharing with a removed person until it hears of the removal.');
  return h('p.muted', `A removal holds everywhere at most ${length(seconds)} after the hosts confirm it. A device that is disconnected from them stops sharing after that long.`);
}

/**
 * Keeps el showing a space's hosts and lease, which an owner can change.
 * @param {HTMLElement} el
 * @param {AbortSignal} signal
 * @param {string} space
 * @param {() => boolean} isOwner
 */
export function hostsView(el, signal, space, isOwner) {
  /** @param {Hosting} hosting */
  function draw(hosting) {
    const { hosts } = hosting;
    const crowded = hosts.find((host) => host.crowded);
    const row = (/** @type {Host} */ host) => h('li.row', h('span.what', h('strong', nameOf(host)), h('small', `Key ${host.device.slice(0, 12)}`),
      host.provider && h('small', `At ${host.provider}`), host.joining && h('small', 'Not yet a host'), host.leaving && h('small', 'Removal pending')),
      h('span.end', isOwner() && button('Remove', () => removeHost(space, host, hosts.length === 1), { 'aria-label': `Remove the host ${nameOf(host)}` })));
    fill(el,
      h('.toolbar',
        h('', h('h2', 'Hosts'), hosts.length > 0 && h('p.muted', `${count(hosts.length, 'host keeps', 'hosts keep')} an encrypted copy, and cannot read the documents, their titles or your names.`)),
        isOwner() && button('Add a host', () => addHost(space), { drawing: 'plus' })),
      hosts.length > 0 && h('ul.rows.hosts', hosts.map(row)),
      crowded && banner('warn', `Half or more of the hosts are at one provider, ${crowded.provider}. If that fails, changes stop reaching your colleagues.`),
      leaseLine(hosting),
      isOwner() && h('.actions',
        button('Choose hosts for me', () => call('host/auto', { scope: space }).then(changed)),
        hosts.length > 0 && button('Change the time limit', () => changeLease(space, hosting.lease.seconds)),
        hosts.length > 0 && button('Replace lost hosts', () => replaceHosts(space, hosting)),
        button('Hosts are gone for good', () => abandonHosts(space, hosting))));
  }
  const load = async () => {
    /** @type {Hosting} */
    const hosting = await call('hosting', { scope: space });
    return { ...hosting, hosts: hosting.hosts.map(({ device, address, joining, leaving, provider, crowded }) => ({ device, address, joining, leaving, provider, crowded })), owner: isOwner() };
  };
  return live({ signal, when: aboutAccess, gap: 300, load, draw, failed: () => fill(el) });
}

/** @param {Host} host */
const nameOf = (host) => host.address || host.device.slice(0, 12);

/** @param {string} space */
const addHost = (space) => changeDialog({
  title: 'Add a host',
  action: 'Add',
  body: field('Its card', pasteBox('host'), 'A host is a community peer. It gets no key, but sees which keys work together, and when.'),
  submit: ({ host }) => call('host/add', { space, host }),
});

/**
 * @param {string} space
 * @param {Host} host
 * @param {boolean} last
 */
const removeHost = (space, host, last) => changeDialog({
  title: `Remove the host ${nameOf(host)}?`,
  action: 'Remove',
  danger: true,
  body: [
    last && banner('warn', 'It is the last one. The space will live only on its members’ devices.'),
    h('p', 'No other host takes its place until you add one, or have them chosen for you.'),
  ],
  submit: () => call('host/remove', { space, host: host.device }),
});

/**
 * @param {string} space
 * @param {number} now
 */
function changeLease(space, now) {
  const lengths = [...new Set([60, 600, 3600, 86400, 7 * 86400, now || 60])].sort((a, b) => a - b);
  return changeDialog({
    title: 'How long may a removal take?',
    action: 'Change',
    body: field('Time limit', select('length', [...lengths.map((s) => [`${s}s`, length(s)]), ['none', 'No limit']], now ? `${now}s` : 'none'),
      'A longer limit lets colleagues sync with each other through an internet shutdown. Someone you remove can then go on receiving documents for as long. Every member sees this setting. A device that is disconnected now keeps the old limit until it hears of the new one.'),
    submit: (form) => call('lease', form.length === 'none' ? { space, none: true } : { space, length: form.length }),
  });
}

/** @param {string} cost */
const givingUp = (cost) => [
  banner('warn', cost),
  field('Your recovery secret', pasteBox('recovery'), 'It is asked for so that a stolen device cannot do this, and is not kept.'),
];

/**
 * @param {string} space
 * @param {Hosting} hosting
 */
const replaceHosts = (space, { abandon_cost }) => changeDialog({
  title: 'Replace the hosts that do not answer',
  action: 'Replace them',
  danger: true,
  body: [
    h('p', 'Do this only if half or more of the hosts will never come back. New ones are picked, and the members’ devices fill them.'),
    givingUp(abandon_cost),
  ],
  submit: ({ recovery }) => call('host/replace', { space, recovery, accept_cost: true }),
});

/**
 * @param {string} space
 * @param {Hosting} hosting
 */
const abandonHosts = (space, { hosts, abandon_cost }) => changeDialog({
  title: 'Give up hosts that are gone for good',
  action: 'Give them up',
  danger: true,
  body: [
    h('p', 'Do this only if half or more of the hosts will never come back, so that their removal cannot be confirmed.'),
    hosts.map((host) => checkbox(nameOf(host), { name: host.device })),
    givingUp(abandon_cost),
  ],
  submit: ({ recovery, ...gone }) => call('host/abandon', { space, hosts: Object.keys(gone), recovery, accept_cost: true }),
});
