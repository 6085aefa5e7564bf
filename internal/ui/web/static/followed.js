// @ts-check
// The page on which someone else's public document is read, from this device's copy.
import { call } from './api.js';
import { banner, empty, fill, h, link, named } from './dom.js';
import { isMarkdown } from './files.js';
import { previewer } from './preview.js';
import { pages } from './registry.js';
import { live } from './store.js';
import { button } from './ui.js';
import { saveCopy, viewer } from './viewer.js';
import { explain, size, when } from './words.js';

/** @typedef {{ resource: string, version: string, path: string, size: number, time: string, withdrawn?: boolean, stale?: boolean }} Followed */

/** No event tells of a new copy. */
const lookAgainAfter = 5000;
/** The longest text that the server previews. */
const maxPreviewed = 1 << 20;

export const standing = (/** @type {Followed} */ f) => (f.withdrawn ? 'Withdrawn by its publisher' : [when(f.time), size(f.size), f.stale && 'may be out of date'].filter(Boolean).join(' · '));

/**
 * @param {HTMLElement} el
 * @param {AbortSignal} signal
 * @param {Followed} f
 */
async function read(el, signal, f) {
  const words = isMarkdown(f.path) && f.size <= maxPreviewed && (await call('read', { followed: true, resource: f.resource }, signal).catch(() => null));
  if (signal.aborted) return;
  if (!words?.readable) return viewer(el, signal, { ...f, followed: true });
  const article = h('article.prose', { dir: 'auto' });
  fill(el, article);
  previewer(article, signal, { path: f.path })(words.text);
}

pages.set('followed', (page, signal, resource) => {
  const [heading, body] = [h('header.heading'), h('')];
  fill(page, h('nav.crumbs', { 'aria-label': 'Place' }, link('#/published', 'Published')), heading, body);
  let [shown, reading] = ['', new AbortController()];
  const reload = live({
    signal,
    when: () => false,
    load: async () => (await call('following', {}, signal)).find((/** @type {Followed} */ f) => f.resource === resource) ?? null,
    failed: (/** @type {Error} */ error) => fill(heading, banner('bad', explain(error))),
    draw: (/** @type {Followed | null} */ f) => {
      const here = f && !f.withdrawn ? f : null;
      fill(heading, h('', h('h1', named(f?.path || 'A public document')), f && h('p.muted', standing(f))),
        here && h('.actions', button('Download', () => saveCopy({ ...here, followed: true }))));
      if (here?.version === shown) return;
      reading.abort();
      [shown, reading] = [here?.version ?? '', new AbortController()];
      if (here) read(body, AbortSignal.any([signal, reading.signal]), here);
      else fill(body, empty(f ? 'Its publisher has withdrawn it' : 'You do not follow this document'));
    },
  });
  const timer = setInterval(reload, lookAgainAfter);
  signal.addEventListener('abort', () => clearInterval(timer));
});
