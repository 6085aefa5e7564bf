// Search through the documents on this device. The query stays out of the address, and so out of the browser's history.
import { call } from './api.js';
import { copyDialog } from './copy.js';
import { banner, empty, fill, h, icon } from './dom.js';
import { chooseHit } from './found.js';
import { staleBanner } from './freshness.js';
import { documentRow } from './listing.js';
import { aboutScope, fromStore, live, store } from './store.js';
import { button } from './ui.js';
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
  `This leaves out some or all of ${list(alike.map((s) => place(s.scope)))}. ${explain({ message: reason ?? 'this device is still catching up there' })}`));

export const reasons = {
  no_text: 'pictures, scans or recordings',
  scanned: 'scans, which may be misread',
  password: 'locked with a password',
  unknown_type: 'of a type that is not read',
  encoding: 'in an unknown encoding',
  damaged: 'damaged',
  too_large: 'too large',
  too_hard: 'too hard to read',
  online_only: 'online only',
  unavailable: 'waiting for a key or a repair',
  index_full: 'no room in the index',
};

function hitRow(hit, withSnippet) {
  const why = hit.skipped === 'scanned' ? h('small', 'A scan, which may be misread')
    : hit.skipped && h('small', 'Not searched: ', hit.skipped_part && [h('bdi', hit.skipped_part), ', '], hit.skipped === 'no_text' ? 'a picture, scan or recording' : reasons[hit.skipped]);
  const snippet = withSnippet && h('span.snippet', { dir: 'auto' }, hit.snippet.map(({ text, match }) => (match ? h('mark', text) : text)));
  const message = hit.message && h('small', `Message ${hit.message.number}, from `, h('bdi', hit.message.from), ': ', h('bdi', hit.message.subject));
  const row = documentRow(hit, { detail: place(hit.scope), extra: [message, snippet, why] });
  row.onclick = () => chooseHit({ resource: hit.resource, version: hit.version, words: hit.snippet.find((span) => span.match)?.text ?? '', offset: hit.message?.offset });
  return row;
}

function skippedBanner(skipped, show) {
  const total = Object.values(skipped).reduce((a, b) => a + b, 0);
  const kinds = Object.entries(skipped).map(([reason, n]) => `${reasons[reason]} (${n.toLocaleString('en')})`);
  return total > 0 && banner('note', `${count(total, 'document')} could not be searched inside, or only in part: ${kinds.join('; ')}.`, button('Show which', show));
}

export function searchPage(page, signal) {
  const [summary, body] = [h('p.muted', { role: 'status' }, 'Searching…'), h('')];
  fill(page, h('header.heading', h('', h('h1', 'Search'), summary)), staleBanner(signal), body);
  // The view is the matches or the skipped documents, and where each page before this one ended.
  let view = { skipped: false, ends: [] };
  let again;
  const show = (next) => {
    view = next;
    page.scrollIntoView();
    reload();
  };
  const reload = live({
    signal,
    when: aboutScope(),
    gap: 150,
    load: async () => {
      const [query, { skipped: listing, ends }] = [box.value.trim(), view];
      const found = await call('search', { query, skipped: listing, after: ends.at(-1), wait: '100ms' }, signal);
      clearTimeout(again);
      if (found.unread > 0 || found.left_out.length > 0) again = setTimeout(reload, 700);
      else if (found.unscanned > 0) again = setTimeout(reload, 5000);
      return { query, listing, ends, ...found, freshness: undefined, places: found.hits.map((hit) => place(hit.scope)) };
    },
    failed: (error) => {
      fill(summary);
      fill(body, banner('bad', explain(error)));
    },
    draw: ({ query, listing, ends, hits, total, next, documents, unread, unscanned, skipped, left_out }) => {
      const which = listing ? 'not searched inside, or only in part' : `for ${query}`;
      summary.textContent = query || listing ? `${count(total, 'document')} ${which}${ends.length || next ? `, page ${ends.length + 1}` : ''}` : '';
      // Where a page ends says nothing of the words that were typed since.
      const turnTo = (earlier) => query === box.value.trim() && show({ skipped: listing, ends: earlier });
      const nothing = unread > 0 ? 'Nothing found yet' : left_out.length ? 'Nothing found elsewhere' : 'Nothing found';
      fill(body,
        unread > 0 && banner('warn', `Still reading ${unread.toLocaleString('en')} of ${count(documents, 'document')}. More may be found.`),
        unscanned > 0 && banner('note', `The pictures of ${count(unscanned, 'document')} are still being read. More may be found.`),
        leftOut(left_out),
        !listing && skippedBanner(skipped, () => show({ skipped: true, ends: [] })),
        hits.length
          ? h('ul.rows', hits.map((hit) => hitRow(hit, !listing)))
          : empty(query ? nothing : 'Search everything you can read', 'Search looks at titles, and inside texts, PDFs, office files, email and archives. What you look for never leaves this device.',
            'Put a phrase in quotes. Write bid OR tender for either, and -draft to leave out. Narrow it with folder:court, type:pdf, after:2024-03-01 or before:2025.'),
        h('.actions.pager',
          listing && button('Back to results', () => show({ skipped: false, ends: [] })),
          !listing && total > 0 && button('Copy the results', () => copyDialog('Copy the results', { query }, 'Results')),
          ends.length > 0 && button('Previous', () => turnTo(ends.slice(0, -1))),
          next && button('Next', () => turnTo([...ends, next]))));
    },
  });
  fromStore(signal, () => store.scopes, reload); // A guest's group is named after the document.
  box.addEventListener('input', () => show({ skipped: false, ends: [] }), { signal });
}
