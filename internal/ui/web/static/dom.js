// Builds elements. Strings always become text nodes, so nobody's words can become markup.
import { noteFocus } from './focus.js';

/** Makes an element from "tag.class.class", optional attributes and handlers, and children. */
export function h(spec, ...children) {
  const [tag, ...classes] = spec.split('.');
  const el = document.createElement(tag || 'div');
  el.classList.add(...classes);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith('on')) el[name] = value;
    else if (value !== false && value != null) el.setAttribute(name, value === true ? '' : value);
  }
  el.append(...present(children));
  return el;
}

const present = (children) => children.flat(Infinity).filter(Boolean);

/** Replaces an element's children, and keeps the keyboard's place among them. */
export function fill(el, ...children) {
  const refocus = el.contains(document.activeElement) && el !== document.activeElement && noteFocus();
  el.replaceChildren(...present(children));
  if (refocus) refocus(el);
}

/** Someone else's words, kept from reordering the text around them. */
export const named = (text) => h('bdi', text);

/** Text that the server cut into plain, deleted, inserted and marked stretches. */
export const spans = (list) => list.map(({ kind, text }) => (kind ? h(kind, text) : text));

export const link = (href, label, spec = '') => h('a' + spec, { href }, label);

export const empty = (title, ...text) => h('.empty', h('h2', title), text.map((t) => (t instanceof Node ? t : t && h('p', t))));

/** Stands where a page's first answer will be. With no host in reach, that can take seconds. */
export const opening = () => h('p.muted', { role: 'status' }, 'Opening…');

export const banner = (tone, text, ...actions) => h('.banner.' + tone, h('p', text), actions);

export function avatar(name, id) {
  return h('span.avatar.tint' + (parseInt(id.slice(0, 2), 16) % 6), { 'aria-hidden': 'true' }, [...name][0]?.toUpperCase());
}

const drawings = {
  check: 'M5 13l4 4L19 7',
  checks: 'M2 13l4 4L16 7M12 16l1 1L23 7',
  comment: 'M4 5h16v11H11l-5 4v-4H4z',
  device: 'M5 6h14v10H5zM2 19h20',
  down: 'M12 4v11M7 11l5 5 5-5M5 20h14',
  file: 'M6 3h8l4 4v14H6zM14 3v4h4',
  folder: 'M3 6h6l2 2h10v11H3z',
  globe: 'M12 3a9 9 0 100 18 9 9 0 000-18M3 12h18M12 3c-5 5-5 13 0 18M12 3c5 5 5 13 0 18',
  home: 'M4 11l8-7 8 7v9H4z',
  inbox: 'M4 13l2-8h12l2 8v6H4zM4 13h5l1 2h4l1-2h5',
  lock: 'M6 11h12v9H6zM9 11V8a3 3 0 016 0v3',
  menu: 'M4 7h16M4 12h16M4 17h16',
  people: 'M9 5a3 3 0 100 6 3 3 0 000-6M3 19c0-6 12-6 12 0M16 5c3 1 3 5 0 6M18 15c2 1 3 2 3 4',
  plus: 'M12 5v14M5 12h14',
  search: 'M11 5a6 6 0 100 12 6 6 0 000-12M16 16l4 4',
  settings: 'M4 7h9M17 7h3M15 5v4M4 17h3M11 17h9M9 15v4',
  text: 'M6 3h8l4 4v14H6zM9 12h6M9 16h6',
  up: 'M12 16V5M7 9l5-5 5 5M5 20h14',
  warn: 'M12 4l9 16H3zM12 10v4M12 17v.1',
};

export function icon(name) {
  const [svg, path] = ['svg', 'path'].map((tag) => document.createElementNS('http://www.w3.org/2000/svg', tag));
  svg.setAttribute('viewBox', '0 0 24 24');
  svg.setAttribute('aria-hidden', 'true');
  path.setAttribute('d', drawings[name]);
  svg.append(path);
  return svg;
}
