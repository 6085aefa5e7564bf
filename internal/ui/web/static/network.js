// @ts-check
// The community peers: how they all are, for a keeper or an operator, and what an operator's own peer hosts.
import { call } from './api.js';
import { changeDialog } from './confirmation.js';
import { banner, fill, h, named } from './dom.js';
import { memberTabs } from './members.js';
import { pages } from './registry.js';
import { aboutAccess, changed, live, store } from './store.js';
import { button, checkbox, dialog, field, input, paged, pasteBox } from './ui.js';
import { count, explain, list, size } from './words.js';

/**
 * @typedef {{version: string, spaces: number, unreachable: boolean, bad_certificate: boolean, without_majority: number, short_of_copies: number, released: number,
 *   full: number, parked: number, handing_over: number, slow_uplink: boolean, slow_receipts: boolean}} Health
 * @typedef {{device: string, address: string, state: string, name?: string, contact?: string, free?: number, full?: boolean, health?: Health}} Peer
 * @typedef {{space: string, bytes: number, owners: string[], dropped: boolean}} HostedSpace
 * @typedef {{name?: string, contact?: string, restricted: boolean, for_anyone?: boolean}} Policy
 */

/** @param {Peer} peer */
function troubles({ state, health }) {
  if (!health) return [state === 'up' ? 'It did not answer' : `It is ${state.replace('_', ' ')}`];
  const spaces = (/** @type {number} */ n, /** @type {string} */ what) => n > 0 && `${count(n, 'space', 'spaces')} ${what}`;
  return [health.unreachable && 'Others cannot dial it', health.bad_certificate && 'Its certificate is bad', spaces(health.without_majority, 'without a majority'),
    spaces(health.short_of_copies, 'short of a copy'), spaces(health.released, 'released'), spaces(health.full, 'without room'), spaces(health.parked, 'paused until it is upgraded'),
    spaces(health.handing_over, 'to hand over'), health.slow_uplink && 'Its uplink is slow', health.slow_receipts && 'Its disk is slow'].filter((text) => typeof text === 'string');
}

/** @param {Peer} peer */
const peerRow = (peer) => h('li.row',
  h('span.what', h('strong', named(peer.name || peer.address)),
    h('small', named([peer.name && peer.address, peer.contact, peer.health?.version, peer.health && count(peer.health.spaces, 'space', 'spaces'),
      peer.full ? 'full' : peer.free && `${size(peer.free)} free`].filter(Boolean).join(' · ')))),
  h('span.level', troubles(peer).join('. ') || 'Well'));

pages.set('network', (page, signal) => {
  const body = h('', { role: 'status' }, h('p.muted', 'Asking every community peer…'));
  const draw = (/** @type {{peers: Peer[]}} */ { peers }) => fill(body,
    h('p', `Well: ${peers.filter((peer) => troubles(peer).length === 0).length} of ${count(peers.length, 'community peer', 'community peers')}.`),
    paged(h('ul.rows'), peers.toSorted((a, b) => troubles(b).length - troubles(a).length), peerRow, {}));
  // Each load asks every community peer, so no event starts one.
  const again = live({ signal, when: () => false, load: () => call('network/health'), draw, failed: (/** @type {Error} */ error) => fill(body, banner('bad', explain(error))) });
  fill(page, h('header.heading', h('h1', 'Network'), h('.actions', button('Ask again', again))), !store.me.community && memberTabs('network'), body);
});

pages.set('hosted', (page, signal) => {
  const [body, paging] = [h(''), {}];
  const draw = (/** @type {{spaces: HostedSpace[], dropped: string[], policy: Policy}} */ { spaces, dropped, policy }) => fill(body,
    h('section.card', h('h2', named(policy.name || 'This peer has no name in the directory')),
      h('p', policy.contact && [named(policy.contact), '. '], hostsFor(policy)), button('Change', () => describe(policy).then(reload), { 'aria-label': 'Change the name, the contact and whom it hosts for' })),
    spaces.length > 0 ? paged(h('ul.rows'), spaces, spaceRow, paging) : h('p.muted', 'This peer hosts no space.'),
    dropped.length > 0 && [h('h2.section', 'Dropped'), h('ul.rows', dropped.map(droppedRow))]);
  const load = async () => ({ ...await call('hosted'), policy: await call('hosted/policy') });
  const reload = live({ signal, when: aboutAccess, gap: 2000, load, draw, failed: (/** @type {Error} */ error) => fill(body, banner('bad', explain(error))) });
  const spaceRow = (/** @type {HostedSpace} */ { space, bytes, owners, dropped }) => h('li.row',
    h('span.what', h('strong', space.slice(0, 12), dropped && h('span.tag', 'Being handed over')), h('small', `Owned by ${list(owners.map((owner) => owner.slice(0, 12)))}`)),
    h('span.level', size(bytes)),
    h('span.end', button('Drop', () => changeDialog({
      title: `Drop the space ${space.slice(0, 12)}?`, action: 'Drop', danger: true,
      body: h('p', 'This peer stores no more of its writes and serves none of its public pages. Its copy goes once the other hosts can do without it.'),
      submit: () => call('hosted/drop', { what: space }),
    }).then(reload), { 'aria-label': `Drop the space ${space.slice(0, 12)}` })));
  const droppedRow = (/** @type {string} */ id) => h('li.row', h('span.what', h('strong', id.slice(0, 12))),
    button('Undo', () => call('hosted/drop', { what: id, undo: true }).then(reload), { 'aria-label': `Undo dropping ${id.slice(0, 12)}` }));
  const dropPage = () => changeDialog({
    title: 'Drop a public page', action: 'Drop', danger: true,
    body: field('Its link, address or ID', pasteBox('what'), 'This peer stops serving it. Other hosts may go on.'),
    submit: (form) => call('hosted/drop', form),
  }).then(reload);
  fill(page, h('header.heading', h('h1', 'Hosted spaces'), h('.actions', button('Drop a public page', dropPage))), body);
});

/** @param {Policy} policy */
function hostsFor({ restricted, for_anyone }) {
  if (restricted) return 'It hosts only for the people whom you have listed.';
  return for_anyone || !store.cooperative?.list ? 'It hosts for anyone.' : 'It hosts for the members of the cooperative.';
}

/** @param {Policy} policy */
const describe = ({ name, contact, restricted, for_anyone }) => dialog({
  title: 'This peer in the directory',
  action: 'Save',
  body: [field('Name', input('name', { value: name ?? '', required: false })), field('Contact', input('contact', { value: contact ?? '', required: false }), 'Anyone who can reach the network can read both.'),
    !restricted && checkbox('Also host for people who are not on the list of members', { name: 'for_anyone', checked: for_anyone })],
  submit: (form) => call('hosted/describe', { name: form.name, contact: form.contact, for_anyone: Boolean(form.for_anyone) }),
}).then(changed);
