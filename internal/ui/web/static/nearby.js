// @ts-check
// Finding colleagues on a local network while the hosts are out of reach.
import { call } from './api.js';
import { banner, fill, h, named } from './dom.js';
import { changed, live } from './store.js';
import { button, dialog, field, pasteBox, toast } from './ui.js';
import { capital, explain } from './words.js';

/**
 * @typedef {{network: string, interface?: string, approved: boolean}} Network
 * @typedef {{device: string, name?: string, connected: boolean, wrong_clock?: boolean}} Device
 * @typedef {{unavailable?: string, networks: Network[], searching: boolean, problem?: string, devices: Device[]}} Nearby
 */

/** @param {AbortSignal} signal */
export function nearbyCard(signal) {
  const el = h('section.card');
  const draw = (/** @type {Nearby} */ { unavailable, networks, searching, problem, devices }) => fill(el, h('h2', 'Colleagues nearby'),
    h('p', unavailable ? `${capital(unavailable)}.` : 'On a network that you approve, this device looks for your colleagues’ whenever the hosts are out of reach. Each of you has to approve it. A router or a phone’s hotspot will do, with no internet.'),
    networks.length > 0 && h('ul.rows', networks.map(networkRow)),
    problem && banner('warn', `${capital(problem)}.`),
    h('', { role: 'status' }, searching && !devices.length && h('p.muted', 'Looking for colleagues. Nobody is nearby yet.'), devices.length > 0 && h('ul.rows', devices.map(deviceRow))),
    !unavailable && [h('p.muted', 'If the network blocks the search, one of you shows a code and the other enters it.'),
      h('.actions', button('Show my code', showCode), button('Enter a code', enterCode))]);
  // Devices come and go with no event, so it is asked along with the overview.
  live({ signal, when: (/** @type {{kind: string}} */ { kind }) => kind === 'overview', load: () => call('nearby'), draw, failed: (/** @type {Error} */ error) => fill(el, banner('bad', explain(error))) });
  return el;
}

/** @param {Network} network */
const networkRow = ({ network, interface: through, approved }) => h('li.row',
  h('span.what', h('strong', through ? `The network on ${through}` : 'A network that this device is not on now'), h('small', network, approved && ' · approved')),
  h('span.end', approved
    ? button('Forget', () => call('nearby/approve', { network, approved: false }).then(changed), { 'aria-label': `Forget ${network}` })
    : button('Approve', () => approve(network), { 'aria-label': `Approve ${network}` })));

/** @param {Device} device */
const deviceRow = ({ name, connected, wrong_clock }) => h('li.row',
  h('span.what', h('strong', named(name || 'An unnamed colleague')), wrong_clock && !connected && h('small', 'Your clocks differ. Set them right, or use a code.')),
  h('span.tag', connected ? 'Connected' : 'Nearby'));

/** @param {string} network */
const approve = (network) => dialog({
  title: 'Look for colleagues on this network?',
  action: 'Approve',
  body: banner('warn', 'While the hosts are out of reach, anyone on that network can see that this computer runs Harborline and which computers it talks to, but not whose it is. Your colleagues can see that you are there.'),
  submit: () => call('nearby/approve', { network, approved: true }),
});

async function showCode() {
  const { code } = await call('nearby/code');
  await dialog({
    title: 'This device’s code',
    body: [h('p', 'It says which device this is and where, so show it only to a colleague. It lets nobody in.'),
      Object.assign(pasteBox('code', { readonly: true, rows: 4, 'aria-label': 'Code' }), { value: code })],
  });
}

async function enterCode() {
  const found = await dialog({ title: 'Enter a colleague’s code', action: 'Connect', body: field('Code', pasteBox('code')), submit: ({ code }) => call('nearby/connect', { code }) });
  if (found) toast('That device answers. While the hosts are out of reach, prepared spaces begin to sync with it within half a minute.');
}
