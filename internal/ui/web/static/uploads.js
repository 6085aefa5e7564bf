// @ts-check
// Uploads files, and tells of those that a reload cut short.
import { call, keepForReload, upload } from './api.js';
import { withConsent } from './consent.js';
import { fill, h, link, named } from './dom.js';
import { changed, isOutage } from './store.js';
import { button, checkbox, dialog, field, report, select, toast } from './ui.js';
import { count, explain, list, place, scopeHref } from './words.js';

/** @typedef {{ scope: string, path: string }} Target */
/** @typedef {{ left: number, stopped: boolean, replace?: boolean, bar: HTMLProgressElement }} Batch Files chosen together. `replace` is the answer for all that are there already. */

const key = 'uploads';
const namesShown = 10;
/** @type {Set<Target>} The files that were chosen, and that the peer does not have yet. */
const waiting = new Set();

/** The files of a picker, each with its path if a folder was picked. */
export const pickedFiles = (/** @type {HTMLInputElement} */ picker) => [...(picker.files ?? [])].map((file) => ({ file, path: file.webkitRelativePath || file.name }));

/**
 * A button that opens the camera. Cameras give every photo one name, or one that tells the time, so it gets a random one.
 * @param {string} scope
 * @param {() => string} folder
 */
export function photoButton(scope, folder) {
  const taken = async (/** @type {{target: HTMLInputElement}} */ { target }) => {
    await uploadFiles(scope, folder(), pickedFiles(target).map(({ file }) => ({ file, path: file.name.replace(/^.*?(?=\.\w+$|$)/, `photo-${crypto.randomUUID().slice(0, 6)}`) })));
    target.value = '';
  };
  const camera = h('input', { type: 'file', accept: 'image/*', capture: 'environment', hidden: true, onchange: taken });
  return [camera, button('Take a photo', () => camera.click())];
}

/**
 * @param {string} scope
 * @param {string} folder
 * @param {import('./tree.js').Chosen[]} files
 */
export async function uploadFiles(scope, folder, files) {
  const queue = files.map(({ file, path }) => ({ file, target: { scope, path: folder + path } }));
  queue.forEach(({ target }) => waiting.add(target));
  /** @type {Batch} */
  const batch = { left: queue.length, stopped: false, bar: h('progress') };
  const label = h('span');
  const shown = toast([label, batch.bar, queue.length > 1 && h('.actions', button('Stop', () => (batch.stopped = true)))], { stay: true });
  let stored = 0;
  const answers = queue.length > 1 ? await askAboutAll(queue, batch, label) : new Map();
  for (const { file, target } of queue) {
    batch.left--;
    try {
      fill(label, 'Uploading ', named(file.name));
      if (!batch.stopped && (await uploadFile(target, file, batch, answers.get(target)))) stored++;
    } catch (error) {
      report(new Error(`${target.path}: ${explain(error)}`));
      batch.stopped ||= isOutage(/** @type {{code: string}} */ (error));
    }
    waiting.delete(target);
  }
  shown.remove();
  if (stored || queue.length > 1) toast(`Added ${count(stored, 'file')}${stored < queue.length ? `, and left out ${queue.length - stored}` : ''}.`);
  await changed();
}

/**
 * Asks the guard's questions before any file is sent, since one may show that all are going to the wrong place. Cancelling stops the batch.
 * @param {{file: File, target: Target}[]} queue
 * @param {Batch} batch
 * @param {HTMLElement} label
 */
async function askAboutAll(queue, batch, label) {
  /** @type {Map<Target, import('./consent.js').Consent>} */
  const answers = new Map();
  for (const { file, target } of queue) {
    if (batch.stopped) break;
    fill(label, 'Checking ', named(file.name));
    const agreed = await withConsent(async (consent) => {
      answers.set(target, consent);
      return consent.confirmed ? {} : upload({ ...target, check: true }, file);
    }).catch((error) => {
      if (isOutage(error)) report(error);
      return !isOutage(error); // Any other failure is that file's own, and its upload tells of it.
    });
    batch.stopped ||= !agreed;
  }
  return answers;
}

/**
 * Reports whether the file was stored. Cancelling a question about it stops the batch.
 * @param {Target} target
 * @param {File} file
 * @param {Batch} batch
 * @param {import('./consent.js').Consent} [given]
 */
async function uploadFile(target, file, batch, given) {
  const replace = await call('document', target).then(() => true, () => false);
  if (batch.stopped) return false;
  if (replace && !(batch.replace ?? (await askToReplace(target, batch)))) return false;
  const done = await withConsent((consent) => upload({ ...target, replace, ...given, ...consent }, file, (part) => (batch.bar.value = part || 0)));
  batch.stopped ||= !done;
  return Boolean(done);
}

/**
 * @param {Target} target
 * @param {Batch} batch
 * @returns {Promise<boolean>}
 */
async function askToReplace(target, batch) {
  const answer = await dialog({
    title: ['Replace ', named(target.path), '?'],
    body: [
      h('p', 'A document with this name is already here. What it holds now stays in its history.'),
      batch.left > 0 && [
        field('What to do', select('choice', [['replace', 'Replace it'], ['skip', 'Keep the one that is here']])),
        checkbox('Do the same for the rest', { name: 'all', checked: true }, `Cancel stops the upload, with ${count(batch.left, 'more file')} to go.`),
      ],
    ],
    action: batch.left > 0 ? 'Continue' : 'Replace',
    submit: (form) => form,
  });
  const replace = Boolean(answer) && answer.choice !== 'skip';
  if (answer?.all) batch.replace = replace;
  batch.stopped ||= !answer;
  return replace;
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
