// @ts-check
// Says when Harborline must be upgraded and why, and installs a release that the cooperative has signed.
import { call } from './api.js';
import { banner, fill, h, link, named } from './dom.js';
import { onPhone } from './platform.js';
import { settingsTabs, topBanners } from './registry.js';
import { changed, fromStore, live, store } from './store.js';
import { button, dialog, field, input, toast } from './ui.js';
import { explain, list, size } from './words.js';

/** @typedef {{running: string, key?: string, latest?: string, available: boolean, size?: number, installed?: string}} Release */

const toTab = () => link('#/settings/upgrades', 'See Upgrades');

topBanners.push((el) => fromStore(undefined, () => [store.outdated ?? [], store.available], (/** @type {[string[], string?]} */ [reasons, available]) => fill(el,
  reasons.length > 0
    ? banner('warn', [h('strong', `Harborline ${store.version} needs an upgrade: `), named(list(reasons)), '. Nothing is lost, and it catches up afterwards. ', toTab()])
    : available && banner('note', [`Harborline ${available} is available. `, toTab()]))));

settingsTabs.push({
  key: 'upgrades',
  label: 'Upgrades',
  view(el, signal) {
    live({
      signal,
      when: (/** @type {{kind: string}} */ { kind }) => ['missed', 'ready', 'overview'].includes(kind),
      load: () => call('release'),
      failed: (/** @type {Error} */ error) => fill(el, banner('bad', explain(error))),
      draw: (/** @type {Release} */ release) => fill(el, h('section.card', h('h2', `This is Harborline ${release.running}`),
        onPhone ? h('p', 'Your cooperative upgrades this app. Close it and open it again to get the latest.') : choices(release))),
    });
  },
});

/** @param {Release} release */
function choices(release) {
  if (!release.key) return [h('p', 'Your cooperative can hand out new releases. With its release key you hear of them, and none is installed until you say so.'), button('Enter a release key', () => trust(''))];
  const { key, latest, available, installed } = release;
  return [
    h('p', { role: 'status' }, available ? `Release ${latest} is available.` : installed ? `Release ${installed} is installed. Stop Harborline and start it again to run it.` : 'No later release is known for this computer.'),
    h('p.muted', 'You trust the releases signed by ', named(signer(key)), '.'),
    h('.actions', available && button(`Install ${latest}`, () => install(release)), button('Check now', check), button('Change the key', () => trust(key))),
  ];
}

const signer = (/** @type {string} */ key) => key.split('+')[0];

async function check() {
  const { available } = await call('release/check');
  await changed();
  if (!available) toast('No later release was found.');
}

/** @param {string} key */
const trust = (key) => dialog({
  title: 'Release key',
  action: 'Save',
  body: [field('Your cooperative’s public key', input('key', { value: key, required: false }),
    'Get it from someone you know there. Whoever holds its secret can offer you a program that reads all your documents. Leave it empty to hear of none.')],
  submit: (values) => call('release/trust', { key: values.key }),
});

/** @param {Release} release */
const install = ({ running, latest, key = '', size: bytes = 0 }) => dialog({
  title: `Install Harborline ${latest}?`,
  action: 'Install',
  body: [h('p', 'It is signed by ', named(signer(key)), `, and takes ${size(bytes)} to fetch. Once it has run, you may not be able to go back to ${running}.`)],
  submit: () => call('release/install', { version: latest }),
});
