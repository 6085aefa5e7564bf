// Making, uploading, downloading, moving and deleting documents.
import { call, downloadAddress, ref, upload, versionRef } from './api.js';
import { withConsent } from './consent.js';
import { banner, h, named } from './dom.js';
import { draftOf } from './draft.js';
import { may, readable, store } from './store.js';
import { dialog, field, input, select } from './ui.js';
import { baseName, docHref, folderHref, list, place } from './words.js';

export const isMarkdown = (path) => /\.(md|markdown)$/i.test(path);
export const isProse = (path) => isMarkdown(path) || /\.(txt|docx|odt)$/i.test(path);

const isBlank = (/** @type {string} */ path) => !/[^\s\p{Cf}]/u.test(baseName(path));

/** Only these are carried over. What follows another dot may be a part of a private name. */
const knownExtension = /\.(md|markdown|txt|rtf|pdf|docx?|xlsx?|pptx?|od[tsp]|[ct]sv|json|xml|html?|eml|mbox|zip|png|jpe?g|gif|webp|heic|tiff?|svg|mp[34]|m4[av]|mov|webm|mkv|og[gav]|opus|wav|flac|aac|bmp|avi|avif|3gp|amr|7z|rar|tar|gz|msg|epub|log|ya?ml|ics|vcf|srt|vtt|tex|sql|js|py|css)$/i;

/**
 * Returns the name that the user typed for a file. Unless that ends in a known extension, it keeps the old one: “J.Smith” has none.
 * @type {(typed: string, old: string) => string}
 */
export function newName(typed, old) {
  if (isBlank(typed)) throw new Error('the name is empty');
  return typed.trim() + (knownExtension.test(typed.trim()) ? '' : (old.match(knownExtension)?.[0] ?? ''));
}

export async function newDocument(scope, folder) {
  const made = await dialog({
    title: 'New document',
    action: 'Create',
    body: field('Title', input('title'), 'To put it in a folder, write the folder’s name and a / first.'),
    submit: ({ title }) => {
      if (isBlank(title)) throw new Error('the title is empty');
      const path = folder + title.trim().replace(/(?<!\.(md|markdown|txt))$/i, '.md');
      const text = isMarkdown(path) ? `# ${baseName(path).replace(/\.\w+$/, '')}\n\n` : '';
      return upload({ scope, path }, text).catch((error) => Promise.reject(error.code === 'conflict' ? new Error('a document with this title is already here') : error));
    },
  });
  if (made) location.hash = docHref({ scope, resource: made.resource });
}

export const save = (href, name) => h('a', { href, download: name }).click();

export const saveFrom = async (operation, file) => save(await downloadAddress(operation, file), baseName(file.path));
export const download = (version) => saveFrom('download', versionRef(version));

/** Waits until the peer has the text that is on the screen, so that a copy of the document lacks nothing. */
export async function settled({ resource }) {
  const draft = draftOf(resource);
  await draft?.sync({ join: true });
  if (draft?.stuck) throw new Error('your latest typing is not saved yet');
}

const [guardedLength, rescueWait] = [40000, 2000];

/** Saves text that exists only in the page. */
export async function downloadText(doc, text) {
  // The guard is told first. But this is also how a text is rescued from a peer that no longer answers.
  const told = call('typing/download', { ...ref(doc), text: text.slice(0, guardedLength) }).catch(() => {});
  await Promise.race([told, new Promise((resolve) => { setTimeout(resolve, rescueWait); })]);
  saveFile(new Blob([text], { type: 'application/octet-stream' }), baseName(doc.path));
}

/** @type {(content: Blob, name: string) => void} */
export function saveFile(content, name) {
  const href = URL.createObjectURL(content);
  save(href, name);
  setTimeout(() => URL.revokeObjectURL(href), 60000);
}

/** The part of a form that asks where something is to go. */
export const placeField = (scope, hint = 'If it goes to another, its history and comments stay behind, under Deleted.') =>
  field('Space or group', select('scope', readable().filter((s) => may('write', s.scope)).map((s) => [s.scope, place(s.scope)]), scope), hint);

const guestsOf = async (doc) => list((await call('shares', ref(doc))).map((share) => share.name ?? 'a guest'));
const sourceWarning = (scope) => store.source_spaces.includes(scope) && banner('warn', 'The source will no longer see it on their page.');

/** Is placeField for a move, with warnings that show once another place is chosen. */
export function destinationField(scope, warning) {
  const [choice, warnings] = [placeField(scope), h('', { hidden: true }, warning, sourceWarning(scope))];
  choice.querySelector('select').onchange = ({ target }) => (warnings.hidden = target.value === scope);
  return [choice, warnings];
}

/** @param {AbortSignal} erased It closes the dialog, which has the document's name. */
export async function moveDocument(doc, erased) {
  await settled(doc);
  const guests = await guestsOf(doc);
  let known = doc.path;
  const name = /** @type {HTMLInputElement} */ (input('path', { value: known }));

  /** Returns the current version, if that still has the name that the dialog knows. */
  async function unrenamed() {
    const { path, version } = await call('document', ref(doc));
    if (path === known) return version;
    if (name.value === known) name.value = path;
    known = path;
    throw new Error(`someone has just renamed it to “${path}”. Check the name, and press Save again`);
  }

  /** The peer refuses if the version is no longer current. If that was only an edit, the move is tried on the next. */
  const move = (to, base) => withConsent((consent, asked = base) => call('move', { from: ref(doc), to, base: asked, ...consent })).catch(async (error) => {
    const next = error.code === 'conflict' ? await unrenamed() : base;
    if (next === base) throw error;
    return move(to, next);
  });

  const moved = await dialog({
    title: 'Rename or move',
    action: 'Save',
    until: erased,
    body: [
      field('Name', name, 'Write folder/name to put it in a folder.'),
      destinationField(doc.scope, guests && banner('warn', ['Moving it there ends its share with ', named(guests), '.'])),
    ],
    submit: async (to) => {
      const written = await move({ ...to, path: to.path === known || to.path.endsWith('/') ? to.path : newName(to.path, known) }, await unrenamed());
      return Boolean(written) && { scope: to.scope, ...written };
    },
  });
  if (moved) location.hash = docHref(moved);
}

/** @param {AbortSignal} erased */
export async function deleteDocument(doc, erased) {
  await settled(doc);
  const [guests, published] = await Promise.all([guestsOf(doc), call('publication', ref(doc)).catch(() => null)]);
  const done = await dialog({
    title: ['Delete ', named(baseName(doc.path)), '?'],
    body: [
      h('p', `It leaves the list for everyone. Its history is not erased: anyone in ${place(doc.scope)} can still read it under Deleted.`),
      published && banner('warn', 'Its public copy comes down too.'),
      guests && banner('warn', ['It is taken from ', named(guests), ' too.']),
      sourceWarning(doc.scope),
    ],
    action: 'Delete',
    until: erased,
    danger: true,
    submit: () => withConsent(() => call('delete', ref(doc))),
  });
  if (done) location.hash = folderHref(doc);
}
