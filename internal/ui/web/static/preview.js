// Shows rendered Markdown. The server's HTML refers to nothing, and this decides what its links and pictures do.
import { call } from './api.js';
import { h, named } from './dom.js';
import { showHit } from './rendered.js';
import { aboutScope, live } from './store.js';
import { dialog, toast } from './ui.js';
import { picture, pictureType } from './viewer.js';
import { docHref, explain, folderOf } from './words.js';

// The page's policy allows this one way from a string to markup.
const trusted = globalThis.trustedTypes?.createPolicy('preview', { createHTML: (html) => html });

/** Returns the function that shows a text in el. A document with no scope is an outsider's, and reaches no other. It opens at the words sought. */
export function previewer(el, signal, doc, sought = '') {
  const showPictures = gallery(el, signal, doc);
  let text = '';
  const reload = live({
    signal,
    when: () => false,
    gap: 80,
    load: () => call('preview', { text }),
    failed: (error) => el.replaceChildren(h('p.muted', explain(error))),
    draw: ({ html }) => {
      el.innerHTML = trusted?.createHTML(html) ?? html;
      showPictures();
      if (sought && html) {
        showHit(el, sought);
        sought = '';
      }
      for (const span of el.querySelectorAll('[data-link]')) {
        const open = () => follow(span.dataset.link, doc);
        Object.assign(span, { role: 'link', tabIndex: 0, title: span.dataset.link, onclick: open, onkeydown: (e) => e.key === 'Enter' && (open(), false) });
      }
    },
  });
  return (latest) => {
    if (latest === text) return;
    text = latest;
    reload();
  };
}

/** The path of the document that a relative address names, or nothing if it points elsewhere. */
function neighbour(target, doc) {
  const here = 'https://document.invalid/';
  try {
    const url = new URL(target, here + folderOf(doc.path).split('/').map(encodeURIComponent).join('/'));
    return url.href.startsWith(here) ? decodeURIComponent(url.pathname.slice(1)) : undefined;
  } catch {
    return undefined;
  }
}

/** Keeps the pictures in el as their documents are now, so that one that is erased goes. Returns the function to call when el has new text. */
function gallery(el, signal, doc) {
  /** The places for pictures in the text, each with its path and with what stands there now. */
  let places = [];
  /** By path, the version that is shown, its address once it has loaded, and the way to let go of it. */
  const pictures = new Map();
  const paths = () => [...new Set(places.map(({ path }) => path))];
  const draw = () => {
    for (const place of places) {
      const src = pictures.get(place.path)?.src;
      if (src === place.shown.src) continue;
      const next = src ? h('img', { src, alt: place.span.textContent }) : place.span;
      place.shown.replaceWith(next);
      place.shown = next;
    }
  };
  const load = (path, found) => {
    const held = { version: found.version, drop: new AbortController() };
    pictures.set(path, held);
    picture(found, AbortSignal.any([signal, held.drop.signal])).then((src) => draw((held.src = src)), () => pictures.get(path) === held && pictures.delete(path));
  };
  const lookUp = (path) => call('document', { scope: doc.scope, path }).catch((error) => (error.code === 'not_found' ? null : Promise.reject(error)));
  const reload = live({
    signal,
    when: (event) => event.resource !== doc.resource && aboutScope(doc.scope)(event),
    gap: 200,
    load: () => Promise.all(paths().map(async (path) => [path, await lookUp(path)])),
    failed: () => {}, // the page around it reports that
    draw: (entries) => {
      const current = new Map(entries.filter(([, found]) => found && !found.deleted));
      for (const [path, held] of pictures) {
        if (current.get(path)?.version === held.version) continue;
        held.drop.abort();
        pictures.delete(path);
      }
      for (const [path, found] of current) if (!pictures.has(path)) load(path, found);
      draw();
    },
  });
  return () => {
    const before = String(paths());
    places = [...el.querySelectorAll('[data-image]')].flatMap((span) => {
      const path = neighbour(span.dataset.image, doc);
      span.title = span.dataset.image;
      span.dataset.why = path ? 'Picture not shown' : 'Picture from the internet, not loaded';
      return path && pictureType(path) && doc.scope ? [{ path, span, shown: span }] : [];
    });
    draw();
    if (String(paths()) !== before) reload();
  };
}

async function follow(target, doc) {
  const path = neighbour(target, doc);
  if (path !== undefined) {
    const found = doc.scope && (await call('document', { scope: doc.scope, path }).catch(() => null));
    return found ? (location.hash = docHref(found)) : toast('There is no such document here.');
  }
  const url = URL.parse(target);
  const allowed = ['http:', 'https:', 'mailto:'].includes(url?.protocol);
  return dialog({
    title: allowed ? 'Leave Harborline?' : 'This link cannot be opened',
    body: [h('p.code', named(url?.href ?? target)), allowed && h('p', 'The site will see your network address, and may be able to tell that you read this document.')],
    action: allowed && 'Open link',
    submit: () => void open(url.href, '_blank', 'noopener,noreferrer'),
  });
}
