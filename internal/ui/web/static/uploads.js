// @ts-check
// Uploads files, and tells of those that a reload cut short.
import { call, keepForReload, upload } from './api.js';
import { withConsent } from './consent.js';
import { h, link, named } from './dom.js';
import { changed } from './store.js';
import { button, dialog, report, toast } from './ui.js';
import { count, explain, list, place, scopeHref } from './words.js';

/** @typedef {{ scope: string, path: string }} Target */

const key = 'uploads';
const namesShown = 10;
/** @type {Set<Target>} The files that were chosen, and that the peer does not have yet. */
const waiting = new Set();

/** The files of a picker, each with its path if a folder was picked. */
export const pickedFiles = (/** @type {HTMLInputElement} */ picker) => [...(picker.files ?? [])].map((file) => ({ file, path: file.webkitRelativePath || file.name }));

/**
 * @param {string} scope
 * @param {string} folder
 * @param {import('./tree.js').Chosen[]} files
 */
export async function uploadFiles(scope, folder, files) {
  const queue = files.map(({ file, path }) => ({ file, target: { scope, path: folder + path } }));
  queue.forEach(({ target }) => waiting.add(target));
  let stored = 0;
  for (const { file, target } of queue) {
    try {
      if (await uploadFile(target, file)) stored++;
    } catch (error) {
      report(new Error(`${target.path}: ${explain(error)}`));
    }
    waiting.delete(target);
  }
  if (stored) toast(`Added ${count(stored, 'file')}.`);
  await changed();
}

/**
 * Reports whether the file was stored. The user may decide against it.
 * @param {Target} target
 * @param {File} file
 */
async function uploadFile(target, file) {
  const taken = await call('document', target).then(() => true, () => false);
  const replace = taken && Boolean(await dialog({
    title: ['Replace ', named(target.path), '?'],
    body: h('p', 'A document with this name is already here. What it holds now stays in its history.'),
    action: 'Replace',
  }));
  if (taken && !replace) return false;
  return Boolean(await withConsent((consent) => {
    const bar = h('progress');
    const shown = toast([h('span', 'Uploading ', named(file.name)), bar], { stay: true });
    return upload({ ...target, replace, ...consent }, file, (part) => (bar.value = part || 0)).finally(() => shown.remove());
  }));
}

/** Warns before the page is left in mid-upload. If it was, says which files to add again. */
export function guardUploads() {
  /** @type {Target[]} */
  let dropped = JSON.parse(sessionStorage.getItem(key) ?? '[]');
  const keep = () => keepForReload(key, [...dropped, ...waiting]);
  addEventListener('pagehide', keep);
  addEventListener('beforeunload', (event) => waiting.size > 0 && event.preventDefault());
  for (const [scope, targets] of Map.groupBy(dropped, (target) => target.scope)) {
    const names = targets.slice(0, namesShown).map((target) => target.path);
    if (targets.length > namesShown) names.push(`${targets.length - namesShown} more`);
    const dismiss = () => {
      dropped = dropped.filter((target) => target.scope !== scope);
      keep();
      shown.remove();
    };
    const shown = toast([h('span', `The page was left before ${count(targets.length, 'upload')} finished: `, named(list(names)), '.'),
      h('.actions', link(scopeHref(scope), ['Add again in ', named(place(scope))], '.button'), button('Dismiss', dismiss))], { stay: true, bad: true });
  }
}
