// Shows a document that is to be read and not edited, and the files inside it.
import { call, downloadAddress, versionRef } from './api.js';
import { banner, empty, fill, h, link, named } from './dom.js';
import { mailHeaders, partList, prose, tables, titleOf } from './evidence.js';
import { saveFrom } from './files.js';
import { isPDF, pdfPages } from './pdf.js';
import { onPhone, playingAddress } from './platform.js';
import { reasons } from './search.js';
import { button, primary } from './ui.js';
import { docHref, explain, size } from './words.js';

const maxPicture = 32 << 20;

// Formats that cannot carry a script, which leaves out SVG.
const pictureTypes = new Map(Object.entries({ png: 'image/png', jpg: 'image/jpeg', jpeg: 'image/jpeg', gif: 'image/gif', webp: 'image/webp' }));
export const pictureType = (path) => pictureTypes.get(path.split('.').pop().toLowerCase());

const playerFor = (path) => (/\.(mp4|m4v|mov|webm|mkv|ogv)$/i.test(path) ? 'video' : /\.(mp3|m4a|wav|ogg|oga|opus|flac|aac)$/i.test(path) && 'audio');
const isSeparated = (path) => /\.[ct]sv$/i.test(path);

export const isOpaque = ({ path }) => Boolean(pictureType(path) || playerFor(path)) || isPDF(path) || isSeparated(path) || /\.(eml|mbox|rtf)$/i.test(path);

// A followed document is named by its resource alone, and has operations of its own. A part of a document has a trail, and its own name for a path.
const sourceOf = (doc) => ({ ...(doc.followed ? { followed: true, resource: doc.resource, path: doc.path } : versionRef(doc)), offset: doc.offset, trail: doc.trail, as_public: doc.asPublic });
function offerOf(doc) {
  if (doc.trail || doc.asPublic) return ['view/download', sourceOf(doc)];
  return doc.followed ? ['following/download', { resource: doc.resource, path: doc.path }] : ['download', versionRef(doc)];
}
export const saveCopy = (doc) => saveFrom(...offerOf(doc));

/** Returns an address for a file's bytes, good until the signal ends. The type is ours, whatever the bytes say. */
async function inMemory(doc, signal, type) {
  const bytes = await (await fetch(await downloadAddress(...offerOf(doc)), { signal })).arrayBuffer();
  const address = URL.createObjectURL(new Blob([bytes], { type }));
  signal.addEventListener('abort', () => URL.revokeObjectURL(address));
  return address;
}

/** Returns an address for an img. */
export async function picture(doc, signal) {
  if (doc.size > maxPicture) throw new Error('the picture is too large to show here');
  return inMemory(doc, signal, pictureType(doc.path));
}

const noPreview = (doc, title = 'This file has no preview') => empty(title, size(doc.size), primary('Download', () => saveCopy(doc), { drawing: 'down' }));

/** A whole document is fetched by ranges as it plays. */
async function player(doc, signal) {
  const src = doc.trail ? await inMemory(doc, signal, 'application/octet-stream') : await playingAddress((await call('view/play', sourceOf(doc), signal)).ticket, signal);
  const el = h(playerFor(doc.path), { src, controls: true, preload: 'metadata', disableremoteplayback: true, 'aria-label': doc.path, onerror: () => el.replaceWith(noPreview(doc, 'This cannot be played here')) });
  return el;
}

/** @param options hit is the search result that led here, and edit opens the editor, if the user may. */
export async function viewer(el, signal, doc, { hit, edit } = {}) {
  const body = h('');
  fill(el, doc.concurrent && !doc.deleted && banner('warn', 'This was changed in two places at once, and the changes cannot be combined. Both versions are kept.', link(docHref(doc, 'history'), 'Choose one', '.button')), body);
  if (doc.deleted) return;
  const words = hit?.words;
  if (hit?.offset === undefined || hit.version !== doc.version) return show(body, signal, { ...doc, edit }, words);
  return show(body, signal, partOf({ ...doc, offset: hit.offset }, { index: 0, name: 'message.eml' }), words);
}

const partOf = (outer, part) => ({ ...outer, outer, edit: undefined, title: titleOf(part), path: part.name, size: part.size, trail: [...(outer.trail ?? []), part.index] });

/** Each call has an element of its own, so that a slow answer cannot replace what was opened after it. */
async function show(body, signal, doc, words) {
  const el = h('.evidence', h('p.muted', { role: 'status' }, 'Opening…'));
  const go = (next, sought) => show(body, signal, next, sought);
  const bar = doc.outer && h('.actions', button('Back', () => go(doc.outer)), h('strong', named(doc.title)), button('Download this part', () => saveCopy(doc)));
  fill(body, el);
  try {
    if (pictureType(doc.path) && doc.size <= maxPicture) return fill(el, bar, h('img.picture', { src: await picture(doc, signal), alt: doc.path }));
    const view = isPDF(doc.path) && !words ? { layout: 'pages' } : await call('view', { ...sourceOf(doc), seek: words }, signal);
    if (view.layout === 'pages') {
      const pages = h('');
      fill(el, bar, pages);
      return pdfPages(pages, signal, sourceOf(doc), view.page);
    }
    const wordless = view.gap === 'no_text' || view.gap === 'unknown_type' || view.gap === 'passed_over';
    if ([view.headers, view.spans, view.sheets, view.parts].every((list) => list.length === 0) && (view.gap || !doc.edit)) {
      if (wordless && playerFor(doc.path)) return fill(el, bar, await player(doc, signal));
      return fill(el, bar, view.gap && !wordless && banner('warn', `It is ${reasons[view.gap]}.`), noPreview(doc));
    }
    const match = view.parts.find((part) => part.match);
    if (match) return el.isConnected && go(partOf(doc, match), words);
    fill(el, bar, notes(doc, view), mailHeaders(view.headers, words), prose(view.spans, words), tables(view.sheets, words), partList(view.parts, (part) => go(partOf(doc, part))),
      !doc.trail && h('.actions.pager',
        doc.offset > 0 && button(doc.before ? 'Previous' : 'First messages', () => go(doc.before ?? { ...doc, offset: 0 })),
        view.next > 0 && button('Next', () => go({ ...doc, offset: view.next, before: doc })),
        doc.edit && button('Edit as text', doc.edit)));
    el.querySelector('mark:not(details *)')?.scrollIntoView({ block: 'center', inline: 'center' });
  } catch (error) {
    fill(el, bar, banner('bad', explain(error)));
  }
}

const passedOver = 'This is not the whole file. It also has something that is not shown here, such as pictures, charts, the numbers of a list or parts of a form. Download it to see all of it.';

function notes(doc, { layout, gap }) {
  const change = doc.followed || doc.trail || doc.asPublic ? '' : ` To change this file, download it and upload it again${onPhone ? '' : ', or use a synced folder'}.`;
  return [
    layout === 'text' && (change || !/\.(txt|md|markdown)$/i.test(doc.path)) && banner('note', `These are the words alone.${change}`),
    gap && banner('warn', gap === 'passed_over' ? passedOver : `Some of the file could not be read: ${reasons[gap]}.`)];
}
