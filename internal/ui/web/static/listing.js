// The documents of a scope, folder by folder.
import { call } from './api.js';
import { banner, empty, fill, h, icon, link, named, opening } from './dom.js';
import { isProse, newDocument } from './files.js';
import { isHeld } from './questions.js';
import { aboutScope, fromStore, live, liveNames, may, scopeOf, statusOf, store } from './store.js';
import { droppedFiles, folderActions } from './tree.js';
import { button, paged, report } from './ui.js';
import { onPhone } from './platform.js';
import { photoButton, pickedFiles, uploadFiles } from './uploads.js';
import { baseName, count, docHref, explain, folderHref, folderOf, foldersByHref, size, stateChip, subject, when } from './words.js';

export function documentRow(doc, { label = doc.path, detail, extra } = {}) {
  const flag = (tone, text) => h('span.tag.' + tone, text);
  return h('li', h('a.row', { href: docHref(doc, ...(doc.deleted ? ['history'] : [])) },
    icon(isProse(doc.path) ? 'text' : 'file'),
    h('span.what',
      h('strong', named(label), doc.disputed ? flag('warn', 'Disputed') : doc.set_aside > 0 && may('write', doc.scope) && flag('warn', 'To review'), isHeld(doc) && flag('warn', 'Kept from new readers'), doc.concurrent && !doc.damaged && flag('warn', 'Edited in two places'), doc.damaged && flag('bad', 'Being repaired'), doc.online_only && flag('warn', 'Online only')),
      h('small', [detail, when(doc.written), !doc.deleted && size(doc.size)].filter(Boolean).join(' · ')),
      extra),
    stateChip(doc.state, doc)));
}

/** @type {(scope: string) => {documents: number, stranded?: boolean} | undefined} */
export const lockedIn = (scope) => statusOf(scopeOf(scope)?.space)?.locked?.find((locked) => locked.scope === scope);

/** @type {(locked: {documents: number}) => string} */
export const lockedWords = ({ documents }) => `${count(documents, 'document is', 'documents are')} locked`;

/** @type {(locked: {documents: number, stranded?: boolean}) => HTMLElement} */
const lockedBanner = (locked) => banner('warn', `${lockedWords(locked)}, so this list may be short or old. ${locked.stranded
  ? 'Nobody who is in it has the key. It comes if someone who could read here before is let in again.'
  : 'The key comes when a colleague who has it is online.'}`);

/** @type {(scope: string) => number} */
export const heldBackIn = (scope) => statusOf(scopeOf(scope)?.space)?.held_back?.[scope] ?? 0;

/** @type {(documents: number) => string} */
export const heldBackWords = (documents) => `${count(documents, 'document waits', 'documents wait')} for review`;

/** The folder is the one at a depth above the document called within: see folderHref. */
export function listing(el, signal, scope, deleted, within = '', depth = 0) {
  const writable = may('write', scope) && !deleted && !scopeOf(scope).for_guest;
  const [trail, rows, whole, waiting, locks] = [h('nav.crumbs', { 'aria-label': 'Folder' }), h('', opening()), h('.actions.whole-folder'), h(''), h('')];
  let opened = foldersByHref.get(location.hash);
  const folder = () => opened ?? '';
  const pick = ({ target }) => uploadFiles(scope, folder(), pickedFiles(target)).then(() => (target.value = ''));
  const [picker, folderPicker] = [false, true].map((webkitdirectory) => h('input', { type: 'file', multiple: true, webkitdirectory, hidden: true, onchange: pick }));
  const paging = {};
  let [docs, names] = [null, {}];

  function draw() {
    if (!docs) return;
    opened ??= folderOf(docs.find((doc) => doc.resource === within)?.path ?? '').match(/[^/]*\//g)?.slice(0, depth).join('');
    const member = docs.find((doc) => doc.path.startsWith(folder()));
    if (!member) opened = undefined;
    const parts = folder().split('/').slice(0, -1);
    const up = (label, n) => link(folderHref(member, parts.slice(0, n).map((part) => part + '/').join('')), named(label));
    fill(trail, parts.length > 0 && [up('All documents', 0), parts.map((part, i) => up(part, i + 1))]);
    const inside = Map.groupBy(docs.filter((doc) => doc.path.startsWith(folder())), (doc) => (deleted ? '' : (doc.path.slice(folder().length).match(/^[^/]*\//)?.[0] ?? '')));
    fill(whole, folder() && !deleted && folderActions({ scope, path: folder().slice(0, -1) }, [...inside.values()].flat().length));
    const entries = [...[...inside].filter(([name]) => name), ...(inside.get('') ?? [])];
    const row = (entry) => (Array.isArray(entry)
      ? folderRow(...entry, folderHref(entry[1][0], folder() + entry[0]))
      : documentRow(entry, { label: deleted ? entry.path : baseName(entry.path), detail: subject(names, entry.author) }));
    if (entries.length) fill(rows, paged(h('ul.rows'), entries, row, paging));
    else if (lockedIn(scope) || heldBackIn(scope)) fill(rows);
    else if (deleted) fill(rows, empty('Nothing has been deleted', 'A deleted document waits here with its history, and can be restored.'));
    else if (scopeOf(scope).for_guest) fill(rows, empty('There is nothing to read just now', 'The document shows here once the team has sent you its latest text.'));
    else fill(rows, empty('No documents yet', writable && 'Write one, or drop files and folders here.'));
  }

  fill(el, h('.toolbar', trail, writable && h('.actions', picker, folderPicker,
    button('Upload', () => picker.click(), { drawing: 'up' }),
    onPhone ? photoButton(scope, folder) : button('Upload a folder', () => folderPicker.click()),
    button('New document', () => newDocument(scope, folder()), { drawing: 'plus' }))), whole, waiting, locks, rows);
  if (writable) acceptDrops(el, (files) => uploadFiles(scope, folder(), files));

  const take = (all) => {
    fill(waiting, setAsideBanner(all.filter((doc) => doc.only_set_aside)));
    draw((docs = all.filter((doc) => !doc.only_set_aside && Boolean(doc.deleted) === deleted)));
  };
  const failed = (error) => fill(rows, banner('bad', explain(error)));
  live({ signal, failed, when: aboutScope(scope), gap: 200, load: () => call('documents', { scope, deleted, set_aside: !deleted }), draw: take });
  fromStore(signal, () => [lockedIn(scope), heldBackIn(scope), store.holds], ([locked, heldBack]) => {
    fill(locks, locked && lockedBanner(locked), heldBack > 0 && banner('warn', `${heldBackWords(heldBack)}, so this list is short. You get a document once one of its writers has checked it.`));
    draw();
  });
  liveNames(signal, scope, (known) => draw((names = known)));
}

/** Names the documents that exist only as versions which wait for review. */
function setAsideBanner(docs) {
  const shown = docs.slice(0, 5).map((doc) => [' ', link(docHref(doc, 'history', doc.version), named(doc.path))]);
  return docs.length > 0 && banner('warn', [`${count(docs.length, 'document')} from a device that had lost access ${docs.length > 1 ? 'are' : 'is'} set aside for review:`, shown, docs.length > shown.length && ' …']);
}

function folderRow(name, docs, href) {
  const [unsafe] = docs.filter((doc) => doc.state === 'local' || doc.state === 'pending').sort((a, b) => Date.parse(a.written) - Date.parse(b.written));
  return h('li', h('a.row', { href, 'data-key': name }, icon('folder'), h('span.what', h('strong', named(name.slice(0, -1))), h('small', count(docs.length, 'document'))), unsafe && stateChip('local', unsafe)));
}

function acceptDrops(el, take) {
  el.classList.add('drop');
  el.ondragover = (event) => void el.classList.toggle('over', event.dataTransfer.types.includes('Files'));
  el.ondragleave = () => el.classList.remove('over');
  el.ondrop = (event) => {
    el.classList.remove('over');
    droppedFiles(event.dataTransfer).then(take, report);
  };
}
