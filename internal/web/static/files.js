// Making, uploading, downloading, moving and deleting documents.
import { call, downloadAddress, ref, upload, versionRef } from './api.js';
import { withConsent } from './consent.js';
import { banner, fill, h, named } from './dom.js';
import { hasUnsent, stuckDrafts } from './draft.js';
import { atLeast, changed, may, readable, sleep } from './store.js';
import { dialog, field, input, report, select } from './ui.js';
import { baseName, count, docHref, list, personName, place, scopeHref } from './words.js';

export const isMarkdown = (path) => /\.(md|markdown)$/i.test(path);
export const isProse = (path) => isMarkdown(path) || /\.(txt|docx|odt)$/i.test(path);

export async function newDocument(scope, folder) {
  const made = await dialog({
    title: 'New document',
    action: 'Create',
    body: field('Title', input('title'), 'To put it in a folder, write the folder’s name and a / first.'),
    submit: ({ title }) => {
      const path = folder + title.trim().replace(/(?<!\.(md|markdown|txt))$/i, '.md');
      const text = isMarkdown(path) ? `# ${baseName(path).replace(/\.\w+$/, '')}\n\n` : '';
      return upload({ scope, path }, text).catch((error) => Promise.reject(error.code === 'conflict' ? new Error('a document with this title is already here') : error));
    },
  });
  if (made) location.hash = docHref({ scope, resource: made.resource });
}

const save = (href, name) => h('a', { href, download: name }).click();

export const saveFrom = async (operation, file) => save(await downloadAddress(operation, file), baseName(file.path));
export const download = (version) => saveFrom('download', versionRef(version));

/** Waits until the peer has all that was typed into a document, so that a copy of it lacks nothing. */
export async function settled({ resource }) {
  while (hasUnsent(resource)) {
    if (stuckDrafts().some((draft) => draft.doc.resource === resource)) throw new Error('your latest typing is not saved yet');
    await sleep(50);
  }
}

/** Saves text that exists only in the page. */
export function downloadText(path, text) {
  const href = URL.createObjectURL(new Blob([text], { type: 'application/octet-stream' }));
  save(href, baseName(path));
  setTimeout(() => URL.revokeObjectURL(href), 60000);
}

/** The people who can read `to` and cannot read `from`. */
async function newReaders(from, to) {
  const [before, after] = await Promise.all([from, to].map((scope) => call('graph', { scope })));
  const readers = (graph) => graph.access.filter((a) => atLeast(a.level, 'read')).map((a) => a.person);
  const known = new Set(readers(before));
  return readers(after).filter((person) => !known.has(person)).map((person) => personName(after.names, person));
}

export async function moveDocument(doc) {
  await settled(doc);
  const effect = h('', { role: 'status' });
  const where = select('scope', readable().filter((s) => may('write', s.scope)).map((s) => [s.scope, place(s.scope)]), doc.scope);
  let explained = doc.scope;
  const describe = async () => {
    const to = where.value;
    const people = to === doc.scope ? null : await newReaders(doc.scope, to);
    if (to !== where.value) return;
    explained = to;
    fill(effect, people && banner(people.length ? 'warn' : 'note',
      `${people.length ? `${count(people.length, 'more person', 'more people')} will be able to read it: ${list(people)}.` : 'Nobody new will be able to read it.'} Its history stays behind, under Deleted.`));
  };
  where.onchange = () => describe().catch(report);
  const moved = await dialog({
    title: 'Rename or move',
    action: 'Save',
    body: [field('Name', input('path', { value: doc.path }), 'Write folder/name to put it in a folder.'), field('Space or group', where), effect],
    submit: async (to) => (explained === to.scope ? { scope: to.scope, ...(await call('move', { from: ref(doc), to })) } : describe().then(() => false)),
  });
  if (moved) location.hash = docHref(moved);
}

export async function deleteDocument(doc) {
  await settled(doc);
  const done = await dialog({
    title: ['Delete ', named(baseName(doc.path)), '?'],
    body: h('p', `It leaves the list for everyone. Its history is not erased: anyone in ${place(doc.scope)} can still read it under Deleted.`),
    action: 'Delete',
    danger: true,
    submit: () => withConsent(() => call('delete', ref(doc))),
  });
  if (done) location.hash = scopeHref(doc.scope);
}
