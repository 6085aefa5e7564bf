// @ts-check
// What only a phone has to say: which work is nowhere else yet, and whether the browser may delete it.
import { banner, fill, h, link } from './dom.js';
import { settingsTabs, topBanners } from './registry.js';
import { fromStore, store } from './store.js';
import { button } from './ui.js';
import { count } from './words.js';

const unsaved = () => /** @type {{unsaved_documents?: number}[]} */ (store.spaces).reduce((sum, space) => sum + (space.unsaved_documents ?? 0), 0);

/** Online, work is saved within this, and a warning would only flash by. */
const usualSaving = 4000;

topBanners.push((el) => {
  let [kept, overdue, timer] = [false, false, 0];
  navigator.storage.persist().then((granted) => (kept = granted), () => {});
  const draw = () => fill(el, overdue && banner('warn', [
    `${count(unsaved(), 'change is', 'changes are')} only on this phone. Keep Harborline open and online until this goes. `,
    !kept && link('#/settings/phone', 'The browser may delete what is here.'),
  ]));
  fromStore(undefined, () => unsaved() > 0, (/** @type {boolean} */ any) => {
    clearTimeout(timer);
    overdue = false;
    if (!any) return;
    timer = setTimeout(() => {
      overdue = true;
      draw();
    }, usualSaving);
  });
  fromStore(undefined, unsaved, draw);
});

settingsTabs.push({
  key: 'phone',
  label: 'This phone',
  view: async function draw(el) {
    const [kept, registration] = await Promise.all([navigator.storage.persisted(), navigator.serviceWorker?.getRegistration()]);
    const ask = () => navigator.storage.persist().then(() => draw(el));
    fill(el,
      h('section.card', h('h2', kept ? 'The browser keeps Harborline’s storage' : 'The browser may delete Harborline’s storage'),
        h('p', kept ? 'It goes only if you clear the site’s data or remove the app.' : 'It can do so when the phone is short of room, or after a week without use. Adding Harborline to your home screen usually prevents that.',
          ' This phone’s keys would go with it, and any work that is not yet saved. Saved work stays on its hosts.'),
        !kept && button('Ask the browser to keep it', ask)),
      h('section.card', h('h2', registration?.active ? 'It opens offline' : 'It does not open offline'),
        h('p', registration?.active ? 'It syncs only while it is on the screen.' : 'The browser did not store the app. Free some room, leave any private window, and open it again.'),
        registration?.waiting && h('p', 'A new version is ready. It starts once you have closed all of Harborline’s tabs.')));
  },
});
