// Search through the documents on this device. The query stays out of the address, and so out of the browser's history.
import { call } from './api.js';
import { banner, empty, fill, h, icon, spans } from './dom.js';
import { staleBanner } from './freshness.js';
import { documentRow } from './listing.js';
import { aboutScope, live } from './store.js';
import { count, explain, list, place } from './words.js';

const box = h('input', { type: 'search', placeholder: 'Search', 'aria-label': 'Search all documents', 'aria-keyshortcuts': '/', spellcheck: 'false' });

export function searchBox() {
  const go = () => (location.hash = '#/search');
  box.oninput = () => matchMedia('(min-width: 761px)').matches && go(); // on a phone the menu covers the results
  const onsubmit = (event) => {
    event.preventDefault();
    document.querySelector('main').focus();
    if (location.hash === '#/search') dispatchEvent(new Event('hashchange'));
    else go();
  };
  return h('form.search', { role: 'search', autocomplete: 'off', onsubmit }, icon('search'), box);
}

/** Says which spaces and groups a list of everything lacks. */
export const leftOut = (scopes) => [...Map.groupBy(scopes, (s) => s.reason)].map(([reason, alike]) => banner('warn',
  `This leaves out ${list(alike.map((s) => place(s.scope)))}. ${explain({ message: reason ?? 'this device is still catching up there' })}`));

export function searchPage(page, signal) {
  const [summary, body] = [h('p.muted', { role: 'status' }, 'Searching…'), h('')];
  fill(page, h('header.heading', h('', h('h1', 'Search'), summary)), staleBanner(signal), body);
  const reload = live({
    signal,
    when: aboutScope(),
    gap: 150,
    load: async () => {
      const query = box.value.trim();
      return { query, ...(await call('search', { query }, signal)) };
    },
    failed: (error) => fill(body, banner('bad', explain(error))),
    draw: ({ query, hits, total, skipped, left_out }) => {
      summary.textContent = query && `${count(total, 'document')} for ${query}${total > hits.length ? `; showing ${hits.length}` : ''}`;
      fill(body, leftOut(left_out), skipped > 0 && banner('warn', `${count(skipped, 'document')} could not be searched, being online only or unreadable just now.`), hits.length
        ? h('ul.rows', hits.map((hit) => documentRow(hit, { detail: place(hit.scope), extra: h('span.snippet', { dir: 'auto' }, spans(hit.snippet)) })))
        : empty(query ? (left_out.length ? 'Nothing found elsewhere' : 'Nothing found') : 'Search everything you can read', 'Search looks at titles, and inside text, Word and OpenDocument files. Put a phrase in quotes. What you look for never leaves this device.'));
    },
  });
  box.addEventListener('input', reload, { signal });
}
