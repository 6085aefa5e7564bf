// @ts-check
// How much room Harborline takes, its limit, and the documents that are kept whatever the limit.
import { call, downloadAddress, ref, upload } from './api.js';
import { banner, fill, h, link, named } from './dom.js';
import { save } from './files.js';
import { settingsTabs } from './registry.js';
import { aboutScope, changed, live, store } from './store.js';
import { button, checkbox, dialog, field, input, paged, select } from './ui.js';
import { count, docHref, explain, place, size } from './words.js';

/**
 * @typedef {{scope: string, resource: string, path: string, size: number, online_only?: boolean}} Doc
 * @typedef {{used: number, budget: number, light?: {whole: number}, online_only: number, pinned: Doc[]} & Neighbours} Storage
 * @typedef {{no_neighbours: boolean, neighbour_rate: number, neighbours?: {bytes_served: number, bytes_fetched: number, metered?: boolean}}} Neighbours
 */

settingsTabs.push({
  key: 'storage',
  label: 'Storage',
  view(el, signal) {
    const [paging, bundlesCard] = [{}, bundles()];
    const draw = (/** @type {Storage} */ { used, budget, light, online_only, pinned, ...sharing }) => fill(el,
      h('section.card', h('h2', `${size(used)} used${budget ? `, with a limit of ${size(budget)}` : ''}`),
        budget > 0 && h('progress', { max: budget, value: used, 'aria-label': 'Share of the limit in use' }),
        h('p', light
          ? `Everything would take ${size(light.whole)}, so this device keeps recent documents and those that you keep offline. ${count(online_only, 'document needs', 'documents need')} a connection to open.`
          : 'This device keeps all your documents. Past a limit, or on a full disk, it keeps the recent ones and fetches the others when you open them.'),
        button(budget ? 'Change the limit' : 'Set a limit', () => setBudget(budget))),
      (sharing.neighbours || sharing.no_neighbours) && neighboursCard(sharing),
      bundlesCard,
      h('h2.section', 'Kept offline'),
      pinned.length ? paged(h('ul.rows'), pinned, pinnedRow, paging) : h('p.muted', 'With a limit, “Keep offline” on a document’s page keeps it here whatever its age.'));
    live({ signal, when: aboutScope(), gap: 1000, load: () => call('storage'), draw, failed: (/** @type {Error} */ error) => fill(el, banner('bad', explain(error))) });
  },
});

/** @param {Neighbours} sharing */
const neighboursCard = ({ no_neighbours, neighbour_rate, neighbours }) => h('section.card', h('h2', 'Catching up together'),
  h('p', no_neighbours ? 'This device catches up from its hosts alone.' : 'This device and your colleagues’ send each other what they have missed.',
    neighbours && ` Since it started, it has sent them ${size(neighbours.bytes_served)} and had ${size(neighbours.bytes_fetched)}.`,
    neighbours?.metered && ' It sends nothing on this metered connection.'),
  button('Change how it helps', () => dialog({
    title: 'Catching up together',
    action: 'Save',
    body: [
      checkbox('Exchange with colleagues’ devices', { name: 'on', checked: !no_neighbours }),
      field('Send at most, in MB a second', input('rate', { type: 'number', min: 0, max: 1e6, step: 'any', required: false, value: neighbour_rate / 1e6 || null }), 'Leave it empty for 2 MB.'),
    ],
    submit: ({ on, rate }) => call('neighbours', { on: Boolean(on), rate: Math.round(rate * 1e6) }),
  })));

function bundles() {
  const outcome = h('', { role: 'status' });
  const picker = h('input', { type: 'file', hidden: true, onchange: takeIn });
  async function takeIn() {
    const [file] = picker.files ?? [];
    if (!file) return;
    try {
      const { versions, left_out } = await upload({ bundle: '1' }, file, () => {});
      fill(outcome, h('p', `Added ${count(versions, 'version', 'versions')}.`, left_out > 0 && ` ${count(left_out, 'other', 'others')} could not be stored.`));
    } catch (error) {
      fill(outcome, banner('bad', explain(/** @type {Error} */ (error))));
    }
    picker.value = '';
  }
  return h('section.card', h('h2', 'With no network at all'),
    h('p', 'A bundle carries a space to one colleague in a file. Only their devices can open it.'), outcome,
    h('.actions', picker, button('Make a bundle', makeBundle), button('Open a bundle', () => picker.click())));
}

const makeBundle = () => dialog({
  title: 'Make a bundle',
  action: 'Download',
  body: [
    field('Space', select('space', store.spaces.map((/** @type {{space: string, name: string}} */ { space, name }) => [space, name]))),
    field('For', input('who'), 'The name of someone in that space. They get all that they may read there, with its history.'),
  ],
  submit: async ({ space, who }) => save(await downloadAddress('bundle', { space, who }), 'harborline.bundle'),
});

/** @param {Doc} doc */
const pinnedRow = (doc) => h('li.row',
  h('span.what', h('strong', link(docHref(doc), named(doc.path))), h('small', named(place(doc.scope)), ` · ${size(doc.size)}`, doc.online_only && ' · still being fetched')),
  button('Stop keeping', () => call('pin', { doc: ref(doc), pinned: false }).then(changed), { 'aria-label': `Stop keeping ${doc.path}` }));

/** @param {number} budget */
function setBudget(budget) {
  const unit = budget && budget < 1e9 ? 1e6 : 1e9;
  return dialog({
    title: 'Limit on storage',
    action: 'Save',
    body: [
      field('At most', input('amount', { type: 'number', min: 0, max: 1e6, step: 'any', required: false, value: budget ? budget / unit : null }), 'Leave it empty for no limit.'),
      field('Unit', select('unit', [['1000000', 'MB'], ['1000000000', 'GB']], String(unit))),
    ],
    submit: ({ amount, unit }) => call('budget', { bytes: Math.round(amount * unit) }),
  });
}
