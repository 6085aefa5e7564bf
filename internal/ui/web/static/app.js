// The shell around every page, and the routing between them.
import './features.js';
import { signIn } from './api.js';
import { banner, empty, fill, h, icon, link } from './dom.js';
import { documentPage } from './document.js';
import { resumeDrafts } from './draft.js';
import { enter } from './entry.js';
import { pendingBanners } from './freshness.js';
import { homePage } from './home.js';
import { followInbox } from './inbox.js';
import { notifying } from './notifications.js';
import { peoplePage } from './people.js';
import { publishedPage } from './publish.js';
import { followHolds } from './questions.js';
import { pages, topBanners } from './registry.js';
import { reviewPage } from './review.js';
import { scopePage } from './scope.js';
import { searchPage } from './search.js';
import { sidebar } from './sidebar.js';
import { follow, fromStore, listen, refresh, sleep, store } from './store.js';
import { toast, toasts } from './ui.js';
import { guardUploads } from './uploads.js';
import { explain, redrawChips } from './words.js';

for (const [name, page] of Object.entries({ in: scopePage, doc: documentPage, people: peoplePage, published: publishedPage, review: reviewPage, search: searchPage })) pages.set(name, page);

const main = h('main', { tabindex: -1 });
const menu = h('button.plain', { 'aria-label': 'Menu', 'aria-expanded': 'false', onclick: () => showMenu(menu.ariaExpanded !== 'true') }, icon('menu'));
let visit = new AbortController();

function showMenu(shown) {
  menu.ariaExpanded = String(shown);
  document.body.classList.toggle('menu-open', shown);
}

function route() {
  const [, name = '', ...args] = location.hash.split('/');
  const page = h('.page');
  visit.abort();
  visit = new AbortController();
  main.replaceChildren(page);
  main.scrollTo(0, 0);
  showMenu(false);
  if (!document.activeElement.matches('[type=search]')) main.focus();
  (pages.get(name) ?? homePage)(page, visit.signal, ...args);
}

function shortcuts(event) {
  if (event.key === 'Escape') showMenu(false);
  const typing = event.target.closest?.('input, textarea, select, [contenteditable=true]');
  if (document.querySelector('dialog') || !(event.ctrlKey || event.metaKey ? event.key === 'k' : event.key === '/' && !typing)) return;
  event.preventDefault();
  showMenu(true);
  document.querySelector('[type=search]').focus();
}

async function start() {
  await signIn().catch(() => {}); // entering says what is wrong
  addEventListener('hashchange', () => /^#(token|ticket)=/.test(location.hash) && location.reload());
  // A file dropped outside a list would otherwise replace the app.
  for (const type of ['dragover', 'drop']) addEventListener(type, (event) => event.dataTransfer.types.includes('Files') && event.preventDefault());
  const entered = await enter();
  resumeDrafts();
  for (await refresh(); store.failure; await refresh()) {
    fill(document.body, h('main', empty('Harborline cannot open', explain(store.failure))));
    await sleep(1000);
  }
  const outage = h('.outage', { role: 'alert' });
  const above = topBanners.map(() => h('.outage', { role: 'status' }));
  topBanners.forEach((keep, i) => keep(above[i]));
  fill(
    document.body,
    h('button.skip', { onclick: () => main.focus() }, 'Skip to the page'),
    h('header.topbar', menu, link('#/', 'Harborline', '.brand')),
    sidebar(),
    h('.stage', outage, above, pendingBanners(), main),
    toasts,
  );
  fromStore(undefined, () => store.failure && explain(store.failure), (text) => fill(outage, text && banner('bad', text)));
  listen(undefined, ({ kind }) => kind === 'exported' && toast('You lost access to a space. Your unsent work is under To review.', { bad: true }));
  listen(undefined, ({ kind }) => kind === 'overview' && redrawChips());
  addEventListener('hashchange', route);
  addEventListener('keydown', shortcuts);
  document.querySelector('.sidebar').addEventListener('click', (event) => event.target.closest('a') && showMenu(false));
  guardUploads();
  route();
  follow();
  followInbox(notifying);
  followHolds();
  entered?.();
}

start();
