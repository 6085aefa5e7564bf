// Shows a document that the editor cannot open: a picture, a PDF, the words of an office file, or only its size.
import { call, downloadAddress, versionRef } from './api.js';
import { banner, empty, fill, h, link } from './dom.js';
import { saveFrom } from './files.js';
import { isPDF, pdfPages } from './pdf.js';
import { primary } from './ui.js';
import { docHref, explain, size } from './words.js';

const maxPicture = 32 << 20;

// Formats that cannot carry a script, which leaves out SVG.
const pictureTypes = new Map(Object.entries({ png: 'image/png', jpg: 'image/jpeg', jpeg: 'image/jpeg', gif: 'image/gif', webp: 'image/webp' }));
export const pictureType = (path) => pictureTypes.get(path.split('.').pop().toLowerCase());

export const isOpaque = (doc) => Boolean(pictureType(doc.path)) || isPDF(doc.path);

// A followed document is named by its resource alone, and has operations of its own.
const sourceOf = (doc) => (doc.followed ? { followed: true, resource: doc.resource } : versionRef(doc));
const offerOf = (doc) => (doc.followed ? ['following/download', { resource: doc.resource, path: doc.path }] : ['download', versionRef(doc)]);
export const saveCopy = (doc) => saveFrom(...offerOf(doc));

/** Returns an address for an img, good until the signal ends. The type is ours, whatever the bytes say. */
export async function picture(doc, signal) {
  if (doc.size > maxPicture) throw new Error('the picture is too large to show here');
  const bytes = await (await fetch(await downloadAddress(...offerOf(doc)), { signal })).arrayBuffer();
  const address = URL.createObjectURL(new Blob([bytes], { type: pictureType(doc.path) }));
  signal.addEventListener('abort', () => URL.revokeObjectURL(address));
  return address;
}

export async function viewer(el, signal, doc) {
  const body = h('');
  fill(el, doc.concurrent && !doc.deleted && banner('warn', 'This was changed in two places at once, and the changes cannot be combined. Both versions are kept.', link(docHref(doc, 'history'), 'Choose one', '.button')), body);
  if (doc.deleted) return;
  try {
    if (pictureType(doc.path) && doc.size <= maxPicture) return fill(body, h('img.picture', { src: await picture(doc, signal), alt: doc.path }));
    if (isPDF(doc.path)) return pdfPages(body, signal, sourceOf(doc));
    const { readable, partial, text } = await call('read', sourceOf(doc));
    const note = `These are the words alone${partial ? ', and some of the file could not be read' : ''}.${doc.followed ? '' : ' To change this file, download it and upload it again, or use a synced folder.'}`;
    if (readable) return fill(body, (!doc.followed || !/\.(txt|md|markdown)$/i.test(doc.path)) && banner('note', note), h('article.prose.plain-text', { dir: 'auto' }, text));
    fill(body, empty('This file has no preview', size(doc.size), primary('Download', () => saveCopy(doc), { drawing: 'down' })));
  } catch (error) {
    fill(body, banner('bad', explain(error)));
  }
}
