// @ts-check
// Destroys a document, a version, or all that is in a space or group, after showing what goes.
import { call, ref } from './api.js';
import { changeDialog } from './confirmation.js';
import { banner, h, named } from './dom.js';
import { changed } from './store.js';
import { dialog, toast } from './ui.js';
import { baseName, count, docHref, list, scopeHref } from './words.js';

/**
 * @typedef {{scope: string, resource: string, path: string, version?: string}} Doc
 * @typedef {{documents: number, versions: number, withdrawn: string[], moved_from: string[], stays: string[], closes: string[], scope_path: string, pending: import('./confirmation.js').Holder[]}} Erased
 */

const notErased = (/** @type {string} */ what) => h('p', `Not erased: ${what}.`);

/**
 * Asks, erases, and says who has yet to follow. It resolves to what was to go, or to nothing if the user thought better of it.
 * @param {string} operation
 * @param {object} request
 * @param {(preview: Erased) => {title: unknown, what: string, action: string}} words
 * @param {AbortSignal} [until]
 * @returns {Promise<Erased | undefined>}
 */
async function destroy(operation, request, words, until) {
  /** @type {Erased} */
  const preview = await call(operation, { ...request, dry_run: true });
  const { title, what, action } = words(preview);
  let made = false;
  /** @type {{erased: Erased} | undefined} */
  const done = await changeDialog({
    title,
    until,
    body: [
      h('p', `${what} on every colleague’s device, in their synced folders and on the hosts.`),
      preview.moved_from.length > 0 && h('p', 'That includes its history and comments where it was moved from: ', named(list(preview.moved_from)), '.'),
      preview.withdrawn.length > 0 && h('p', `The public copy comes down too: ${list(preview.withdrawn)}. Outsiders may have kept it.`),
      preview.closes.length > 0 && h('p', 'Its members lose the access that it gave them to ', named(list(preview.closes)), '.'),
      preview.stays.map(notErased),
      banner('warn', 'This cannot be undone, and does not reach what someone has downloaded.'),
    ],
    action,
    danger: true,
    submit: async () => {
      try {
        const erased = await call(operation, request);
        made = true;
        return { erased };
      } catch (error) {
        made = /** @type {{code?: string}} */ (error).code === 'timeout';
        throw error;
      }
    },
  });
  if (!made) return undefined;
  const names = [...new Set(done?.erased.pending.map((holder) => holder.name || (holder.host ? 'a host' : 'an unnamed colleague')))];
  const stays = done?.erased.stays ?? [];
  const left = [names.length > 0 && h('p', `It will be erased when these are next online: ${list(names)}.`), ...stays.map(notErased)];
  if (left.some(Boolean)) await dialog({ title: names.length ? 'Erased, but not yet everywhere' : 'Erased, but not all of it', body: left });
  else if (done) toast('Erased on every peer.');
  if (!done) await changed(); // otherwise the dialog has
  return preview;
}

/**
 * Erases a document with its history, or only some versions: the saves that one row of its history stands for.
 * @param {Doc} doc
 * @param {AbortSignal} until It closes the dialog, which has the document's name.
 * @param {string[]} [saves]
 */
export async function erase(doc, until, saves) {
  const name = named(baseName(doc.path));
  const gone = await destroy('erase', { doc: ref(doc), version: saves?.[0], also: saves?.slice(1) }, ({ documents, versions }) => (documents
    ? { title: ['Erase ', name, '?'], what: `The document and its history of ${count(versions, 'version')} are destroyed`, action: 'Erase' }
    : { title: ['Erase this version of ', name, '?'], what: `The other versions stay, with any of its text that they have. This one${versions > 1 ? `, with all its ${count(versions, 'save')},` : ''} is destroyed`, action: 'Erase' }), until);
  if (gone) location.hash = gone.documents ? scopeHref(doc.scope) : docHref(doc, 'history');
}

/** @param {{scope: string}} scope */
export async function deleteScope({ scope }) {
  const gone = await destroy('scope/delete', { scope }, ({ documents, scope_path }) => ({
    title: ['Delete ', named(scope_path), '?'], what: `All that is in it and in the groups inside it, ${count(documents, 'document')} so far, is destroyed`, action: 'Delete',
  }));
  if (gone) location.hash = '#/';
}
