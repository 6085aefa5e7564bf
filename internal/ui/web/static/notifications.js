// @ts-check
// Has the browser say that something waits. The system may show that on a locked screen and keep it, so it names nothing unless the user asks.
import { banner, fill, h } from './dom.js';
import { forYou, headline } from './inbox.js';
import { onPhone } from './platform.js';
import { settingsTabs } from './registry.js';
import { fromStore, scopeOf, store } from './store.js';
import { checkbox } from './ui.js';

/** The choice, which is "plain", "named" or absent, is this browser's. */
const key = 'notifications';
const supported = 'Notification' in window && !onPhone;

export const notifying = () => supported && Notification.permission === 'granted' && localStorage.getItem(key) !== null;

/** @param {import('./inbox.js').Entry} entry */
function notify(entry) {
  const scope = scopeOf(entry.scope);
  const named = localStorage.getItem(key) === 'named' && scope && !store.source_spaces.includes(scope.space);
  const shown = new Notification('Harborline', { tag: 'inbox', body: named ? headline(entry).textContent : 'Something waits in your inbox.' });
  shown.onclick = () => {
    focus();
    location.hash = '#/review';
  };
  return shown;
}

/** @type {Set<string> | undefined} What was there when the app opened is no news. */
let known;
/** @type {{ entry: string, shown: Notification } | undefined} */
let latest;

fromStore(undefined, () => store.inbox && !store.inbox.failure && forYou().filter((e) => e.thread), (/** @type {import('./inbox.js').Entry[] | undefined} */ entries) => {
  if (!entries) return;
  if (!entries.some((e) => e.entry === latest?.entry)) latest?.shown.close();
  const news = entries.find((e) => known && !known.has(e.entry));
  known = new Set([...(known ?? []), ...entries.map((e) => e.entry)]);
  if (news && notifying()) latest = { entry: news.entry, shown: notify(news) };
});

/** @param {HTMLElement} el */
function view(el) {
  const choose = (/** @type {string} */ ticked, /** @type {string} */ cleared) => async (/** @type {{ target: HTMLInputElement }} */ { target }) => {
    const choice = target.checked ? ticked : cleared;
    if (choice && (await Notification.requestPermission()) === 'granted') localStorage.setItem(key, choice);
    else localStorage.removeItem(key);
    view(el);
  };
  fill(el, h('section.card.stack',
    Notification.permission === 'denied' && banner('warn', 'This browser blocks Harborline’s notifications. Allow them in its settings for this site.'),
    checkbox('Notify me of mentions, replies and suggestions', { checked: notifying(), onchange: choose('plain', ''), 'data-key': 'notify' },
      'It works while Harborline is open in a tab of this browser.'),
    checkbox('Name the person and the document', { checked: notifying() && localStorage.getItem(key) === 'named', disabled: !notifying(), onchange: choose('named', 'plain'), 'data-key': 'name' },
      'Your computer may show that on a locked screen, and keep it after an erasure. Nothing of a source’s space is ever named.')));
}

if (supported) settingsTabs.push({ key, label: 'Notifications', view });
