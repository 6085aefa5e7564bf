// @ts-check
// Preparing spaces for an internet shutdown, and saying why a space is cut off from its hosts.
import { call } from './api.js';
import { changeDialog } from './confirmation.js';
import { banner, fill, h, link, named } from './dom.js';
import { nearbyCard } from './nearby.js';
import { onPhone } from './platform.js';
import { settingsTabs, topBanners } from './registry.js';
import { offlineCost } from './spaces.js';
import { aboutAccess, fromStore, live, rootOf, store } from './store.js';
import { button, checkbox, dialog, field, paged, select } from './ui.js';
import { count, explain, list, scopeName, thisDevice, when } from './words.js';

/**
 * @typedef {{space: string, name?: string, removed?: boolean, serving: boolean, obstacle?: string, lease_seconds: number, peers: {host: boolean}[], pending?: {kind: string}[]}} Status
 * @typedef {{device: string, name?: string, this?: boolean, lacks: string[], until?: string}} Device
 */

const day = 86400;
const offlineHref = '#/settings/offline';

/** @returns {Status[]} */
const statuses = () => store.spaces.filter((/** @type {Status} */ s) => !s.removed && rootOf(s.space));
const nameOf = (/** @type {Status} */ { space }) => scopeName(rootOf(space));

settingsTabs.push({
  key: 'offline',
  label: 'Shutdowns',
  view(el, signal) {
    const [rows, paging] = [h('ul.rows'), {}];
    fill(el, h('section.card', h('h2', 'Before the internet goes'),
      h('p', 'A device that cannot reach a space’s hosts soon stops sending, because it would not hear of a removal. In a prepared space, colleagues go on syncing with each other. An owner has to choose this while the hosts are still in reach.'),
      rows), nearbyCard(signal));
    const pick = () => statuses().filter((s) => !store.source_spaces.includes(s.space)).map((s) => ({
      space: s.space, name: nameOf(s), seconds: s.lease_seconds, hosted: s.peers.some((p) => p.host), admin: rootOf(s.space).level === 'admin',
      pending: Boolean(s.pending?.some((change) => change.kind === 'change of the lease')),
    }));
    fromStore(signal, pick, (/** @type {Row[]} */ spaces) => paged(rows, spaces, spaceRow, paging));
  },
});

/** @typedef {{space: string, name: string, seconds: number, hosted: boolean, admin: boolean, pending: boolean}} Row */

/** @param {Row} row */
function spaceRow({ space, name, seconds, hosted, admin, pending }) {
  const prepared = !seconds || seconds >= day;
  let words = prepared ? `Prepared ${seconds ? `for ${count(Math.floor(seconds / day), 'day')}` : 'with no time limit'}` : 'Not prepared';
  if (!hosted) words = 'It has no hosts, so it needs no preparing';
  else if (pending) words = 'The hosts have not confirmed the change yet';
  const flip = (/** @type {Event} */ event) => {
    event.preventDefault(); // It shows what is so, and changes when that does.
    (prepared ? unprepare : prepare)(space, name);
  };
  return h('li.row', h('span.what', h('strong', named(name)), h('small', words)), hosted && [
    prepared && button('Who is ready', () => showDevices(space, name), { 'aria-label': `Who is ready in ${name}` }),
    admin && checkbox('Prepared', { role: 'switch', checked: prepared, onclick: flip, 'aria-label': `Prepare ${name}`, 'data-key': space }),
  ]);
}

/** @type {(space: string, name: string) => Promise<void>} */
const prepare = (space, name) => changeDialog({
  title: ['Prepare ', named(name), ' for a shutdown?'],
  action: 'Prepare',
  body: [
    field('Keep syncing without the hosts for', select('days', [3, 7, 14, 30].map((n) => [String(n), count(n, 'day')]), '14'), 'It counts from when each device last reached them.'),
    banner('warn', offlineCost),
  ],
  submit: ({ days }) => call('offline/prepare', { space, days: Number(days), accept_cost: true }),
});

/** @type {(space: string, name: string) => Promise<void>} */
const unprepare = (space, name) => changeDialog({
  title: ['Stop being prepared in ', named(name), '?'],
  action: 'Stop',
  body: h('p', 'Syncing will stop after a minute without the hosts. A device that is cut off now keeps the old limit until it hears of this, and a removal waits for it.'),
  submit: () => call('offline/prepare', { space, off: true }),
});

/** @type {Record<string, string>} */
const lackWords = { lease: 'Has not said that it is prepared. It has to be online once', keys: 'Lacks some keys', content: 'Has some documents online only' };

/** @param {Device} device */
const deviceRow = (device) => h('li.row', h('span.what', h('strong', named(device.name || 'An unnamed colleague')),
  h('small', device.this ? 'This device' : `Device ${device.device.slice(0, 12)}`, device.until && ` · can sync until ${when(device.until)} at least`),
  device.lacks.map((lack) => h('small', lackWords[lack]))), h(device.lacks.length ? 'span.tag.warn' : 'span.tag', device.lacks.length ? 'Not ready' : 'Ready'));

/** @type {(space: string, name: string) => Promise<void>} */
function showDevices(space, name) {
  const [body, paging] = [h(''), {}];
  const draw = (/** @type {{devices: Device[], too_large?: boolean}} */ { devices, too_large }) => fill(body, paged(h('ul.rows'), devices, deviceRow, paging),
    too_large && h('p.muted', 'The space has too many devices for each to report. Each colleague can see their own here.'));
  return dialog({
    title: ['Who is ready in ', named(name)],
    body,
    opened: ({ closed }) => live({ signal: closed, when: aboutAccess, gap: 1000, load: () => call('offline', { scope: space }), draw, failed: (/** @type {Error} */ error) => fill(body, banner('bad', explain(error))) }),
  });
}

/** @type {Record<string, string>} */
const obstacleWords = {
  'no internet': `No community peer is in reach, so ${thisDevice} seems to have no internet.`,
  'hosts are out of reach': 'The network answers, but too few of the hosts do.',
  'hosts are full': 'The hosts are in reach, but have no room. An owner can add another.',
  'upgrade needed': 'This device and the hosts need releases that work together.',
};

/** A short break, which the lease covers, is not worth a banner. */
const isNews = (/** @type {Status} */ s) => Boolean(s.obstacle) && (!s.serving || s.obstacle === 'hosts are full' || worksNearby(s));
const worksNearby = (/** @type {Status} */ s) => !onPhone && !store.source_spaces.includes(s.space) && (!s.lease_seconds || s.lease_seconds >= day);

/** @type {(spaces: Status[]) => string} */
const names = (spaces) => (spaces.length > 3 ? count(spaces.length, 'space') : list(spaces.map(nameOf)));

topBanners.push((el) => {
  const pick = () => [...Map.groupBy(statuses().filter(isNews), (s) => s.obstacle)].map(([obstacle, spaces]) => [obstacle, names(spaces), names(spaces.filter((s) => !s.serving))]);
  fromStore(undefined, pick, (/** @type {string[][]} */ groups) => fill(el, groups.map(([obstacle, all, stopped]) => (['hosts are full', 'upgrade needed'].includes(obstacle)
    ? banner('warn', ['In ', named(all), ': ', obstacleWords[obstacle]])
    : banner(stopped ? 'warn' : 'note', [obstacleWords[obstacle], ' ', stopped
      ? ['Nothing goes to colleagues in ', named(stopped), ', since a removal there would not be heard of. Your work is kept here.']
      : ['You can still sync ', named(all), ' with colleagues nearby.']], link(offlineHref, 'What still works', '.button'))))));
});
