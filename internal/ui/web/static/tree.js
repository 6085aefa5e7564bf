// @ts-check
// Downloading, moving and deleting a whole folder, and reading one that was dropped on the page.
import { call } from './api.js';
import { withConsent } from './consent.js';
import { copyDialog } from './copy.js';
import { h, named } from './dom.js';
import { destinationField, save } from './files.js';
import { addressOf } from './platform.js';
import { may } from './store.js';
import { button, dialog, field, input, toast } from './ui.js';
import { baseName, count, folderHref, place, scopeHref } from './words.js';

/**
 * @typedef {{ scope: string, path: string }} Folder Its path has no final slash.
 * @typedef {{ file: File, path: string }} Chosen
 */

/**
 * @param {Folder} folder
 * @param {number} documents how many it has
 */
export const folderActions = (folder, documents) => [
  button('Download folder', () => download(folder), { style: '.link' }),
  button('Copy folder', () => copyDialog('Copy the folder', { scope: folder.scope, path: folder.path + '/' }, baseName(folder.path)), { style: '.link' }),
  may('write', folder.scope) && [button('Rename or move', () => move(folder), { style: '.link' }), button('Delete folder', () => remove(folder, documents), { style: '.link' })],
];

/** @param {Folder} folder */
async function download(folder) {
  const { ticket, left_out } = await call('tree/download', folder);
  save(await addressOf(ticket), baseName(folder.path) + '.zip');
  if (left_out) toast(`Left out ${count(left_out, 'file')} of a repository’s own, which could make it run a program.`);
}

/** @param {Folder} from */
async function move(from) {
  const moved = await dialog({
    title: 'Rename or move the folder',
    action: 'Save',
    body: [field('Name', input('path', { value: from.path }), 'Write other/name to put it in another folder.'), destinationField(from.scope, h('p', 'Any share of its documents with a guest ends.'))],
    submit: async ({ scope, path }) => {
      const written = await withConsent((consent, base) => call('tree/move', { from, to: { scope, path }, base, ...consent }));
      return Boolean(written) && folderHref({ scope, ...written.documents[0] }, path.replace(/\/?$/, '/'));
    },
  });
  if (moved) location.hash = moved;
}

/**
 * @param {Folder} folder
 * @param {number} documents
 */
async function remove(folder, documents) {
  const done = await dialog({
    title: ['Delete the folder ', named(baseName(folder.path)), '?'],
    body: h('p', `It leaves the list for everyone, with its ${count(documents, 'document')}. Their history is not erased: anyone in ${place(folder.scope)} can still read it under Deleted. Any public copies come down, and guests lose theirs.`),
    action: 'Delete',
    danger: true,
    submit: () => withConsent(() => call('tree/delete', folder)),
  });
  if (done) location.hash = scopeHref(folder.scope);
}

/**
 * Returns the files that were dropped, and those in the folders that were.
 * @param {DataTransfer} dropped
 * @returns {Promise<Chosen[]>}
 */
export async function droppedFiles({ items }) {
  const found = [...items].filter((item) => item.kind === 'file').map((item) => {
    const [entry, file] = [item.webkitGetAsEntry(), item.getAsFile()];
    return entry?.isDirectory ? filesAt(entry) : file ? [{ file, path: file.name }] : [];
  });
  return (await Promise.all(found)).flat();
}

/**
 * @param {FileSystemEntry} entry
 * @returns {Promise<Chosen[]>}
 */
async function filesAt(entry) {
  if (entry.isFile) return [{ file: await new Promise((resolve, reject) => /** @type {FileSystemFileEntry} */ (entry).file(resolve, reject)), path: entry.fullPath.slice(1) }];
  const [reader, files] = [/** @type {FileSystemDirectoryEntry} */ (entry).createReader(), /** @type {Chosen[][]} */ ([])];
  for (let batch; (batch = await new Promise((resolve, reject) => reader.readEntries(resolve, reject))).length > 0; ) {
    for (const inner of batch) files.push(await filesAt(inner));
  }
  return files.flat();
}
