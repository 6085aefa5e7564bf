// @ts-check
// For a space's admins: who let in and removed whom and when, and who could read on a given day.
import { call } from './api.js';
import { banner, fill, h, named } from './dom.js';
import { latestAnswer } from './latest.js';
import { scopeTabs } from './registry.js';
import { aboutAccess, live, may, scopeOf } from './store.js';
import { field, input } from './ui.js';
import { explain, levels } from './words.js';

/**
 * @typedef {{time?: string, after?: string, before?: string, text: string}} Change
 * @typedef {{access: {person: string, name?: string, level: 'read' | 'comment' | 'write' | 'admin', guest?: boolean}[], certain: boolean}} Readers
 */

/** The most changes that the page shows. `harborline access-log` prints them all. */
const shown = 500;

const at = (/** @type {string} */ time) => new Date(time).toLocaleString();

/** @param {Change} c */
const whenOf = (c) => (c.time ? at(c.time) : [c.after && `after ${at(c.after)}`, c.before && `before ${at(c.before)}`].filter(Boolean).join(', ') || 'Time unknown');

/**
 * @param {string} scope
 * @param {string} day as a date field gives it
 * @returns {Promise<Readers | null>}
 */
const readersOn = async (scope, day) => (day ? call('past-readers', { scope, from: new Date(`${day}T00:00`).toISOString(), until: new Date(`${day}T24:00`).toISOString() }) : null);

/** @param {Readers} readers */
const readerList = ({ certain, access }) => [
  !certain && banner('note', 'Some changes have no recorded time, so this list may have people who had no access that day.'),
  h('ul.rows', access.map((a) => h('li.row', h('span.what', h('strong', named(a.name || a.person.slice(0, 8))), h('small', a.guest ? 'Guest: only what was shared with them' : levels[a.level]))))),
];

scopeTabs.push({
  key: 'access-log',
  label: 'Access log',
  shown: (scope) => may('admin', scopeOf(scope)?.space),
  view(el, signal, scope) {
    const [readers, changes] = [h('div', { 'aria-live': 'polite' }), h('div')];
    const show = latestAnswer(readers);
    const day = input('day', { type: 'date', required: false, onchange: () => show(() => readersOn(scope, day.value), (found) => fill(readers, found && readerList(found))) });
    fill(el, h('section.card', field('Who could read here on this day?', day), readers), changes);
    /** @param {Change[]} log */
    const draw = (log) => fill(changes,
      h('p.muted', log.length > shown ? `The latest ${shown} of ${log.length} changes.` : 'Times are by the clock of whoever made the change.'),
      h('ul.rows', log.slice(-shown).reverse().map((c) => h('li.row', h('span.what', h('span', named(c.text)), h('small', whenOf(c)))))));
    live({ signal, when: aboutAccess, gap: 1000, load: () => call('access-log', { scope }), draw, failed: (/** @type {unknown} */ error) => fill(changes, banner('bad', explain(error))) });
  },
});
