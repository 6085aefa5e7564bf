// Shows a document that the editor cannot open: a picture, the words of an office file, or only its size.
import { call, downloadAddress, versionRef } from './api.js';
import { banner, empty, fill, h, link } from './dom.js';
import { download } from './files.js';
import { primary } from './ui.js';
import { docHref, explain, size } from './words.js';

const maxPicture = 32 << 20;

// Formats that cannot carry a script, which leaves out SVG.
const pictureTypes = new Map(Object.entries({ png: 'image/png', jpg: 'image/jpeg', jpeg: 'image/jpeg', gif: 'image/gif', webp: 'image/webp' }));
export const pictureType = (path) => pictureTypes.get(path.split('.').pop().toLowerCase());

export const isOpaque = (doc) => Boolean(pictureType(doc.path)) || /\.pdf$/i.test(doc.path);

/** Returns an address for an img, good until the signal ends. The type is ours, whatever the bytes say. */
export async function picture(doc, signal) {
  if (doc.size > maxPicture) throw new Error('the picture is too large to show here');
  const bytes = await (await fetch(await downloadAddress('download', versionRef(doc)), { signal })).arrayBuffer();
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
    const { readable, text } = await call('read', versionRef(doc));
    if (readable) return fill(body, banner('note', 'These are the words alone. To change this file, download it and upload it again, or use a synced folder.'), h('article.prose.plain-text', { dir: 'auto' }, text));
    fill(body, empty('This file has no preview', size(doc.size), primary('Download', () => download(doc), { drawing: 'down' })));
  } catch (error) {
    fill(body, banner('bad', explain(error)));
  }
}
