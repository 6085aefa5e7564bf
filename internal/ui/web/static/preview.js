// Shows rendered Markdown. The server's HTML refers to nothing, and this decides what its links and pictures do.
import { call } from './api.js';
import { h, named } from './dom.js';
import { live } from './store.js';
import { dialog, toast } from './ui.js';
import { picture, pictureType } from './viewer.js';
import { docHref, explain, folderOf } from './words.js';

// The page's policy allows this one way from a string to markup.
const trusted = globalThis.trustedTypes?.createPolicy('preview', { createHTML: (html) => html });

/** Returns the function that shows a text in el. A document with no scope is an outsider's, and reaches no other. */
export function previewer(el, signal, doc) {
  const pictures = new Map();
  let text = '';
  const reload = live({
    signal,
    when: () => false,
    gap: 80,
    load: () => call('preview', { text }),
    failed: (error) => el.replaceChildren(h('p.muted', explain(error))),
    draw: ({ html }) => {
      el.innerHTML = trusted?.createHTML(html) ?? html;
      for (const span of el.querySelectorAll('[data-image]')) showPicture(span, doc, pictures, signal);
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

async function showPicture(span, doc, pictures, signal) {
  const path = neighbour(span.dataset.image, doc);
  span.title = span.dataset.image;
  span.dataset.why = path ? 'Picture not shown' : 'Picture from the internet, not loaded';
  if (!path || !pictureType(path) || !doc.scope) return;
  if (!pictures.has(path)) pictures.set(path, call('document', { scope: doc.scope, path }).then((found) => picture(found, signal)));
  const src = await pictures.get(path).catch(() => void pictures.delete(path));
  if (src) span.replaceWith(h('img', { src, alt: span.textContent }));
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
