// Publishing a document, and the page of what is published and followed.
import { call, ref } from './api.js';
import { hasPages, makeRedactedCopy } from './blackout.js';
import { metadataFields } from './consent.js';
import { banner, fill, h, icon, link, named } from './dom.js';
import { newName, settled } from './files.js';
import { standing } from './followed.js';
import { aboutScope, changed, live, may, rootOf, scopeOf } from './store.js';
import { button, checkbox, copyBox, dialog, field, input, pasteBox } from './ui.js';
import { saveCopy, viewer } from './viewer.js';
import { docHref, explain, place, size, stateChip } from './words.js';

export const mayPublish = (scope) => may('admin', rootOf(scopeOf(scope)?.space)?.scope);

export async function publish(doc, erased) {
  await settled(doc);
  if ((await call('document', ref(doc))).concurrent) throw new Error('this was changed in two places at once; settle which text stands, then publish');
  const plan = await call('publish', { doc: ref(doc), dry_run: true }).catch(async (error) => {
    // The name is taken or lost, so the user has to give one. The story's own may be private, and is not proposed.
    if (!['exists', 'invalid'].includes(error.code)) throw error;
    return { ...(await call('publish', { doc: ref(doc), dry_run: true, as: crypto.randomUUID() })), path: '', whyNoName: explain({ message: error.message }) };
  });
  const removed = plan.removed ?? [];
  const staying = (plan.warnings ?? []).filter((w) => !removed.some((r) => JSON.stringify(r) === JSON.stringify(w)));
  const done = await dialog({
    title: plan.update ? 'Update the public copy?' : 'Publish for anyone to read?',
    action: 'Publish',
    until: erased,
    body: [
      h('p', 'The public copy is the document as it is now, with no history and no authors. Later edits stay private until you publish again.'),
      button('See what the public will get', () => showPreview({ ...doc, version: plan.from, asPublic: !document.querySelector('dialog [name=keep_metadata]:checked') }, erased)),
      field('Public name', input('as', { value: plan.path }), plan.whyNoName),
      metadataFields(staying, removed),
      staying.length > 0 && hasPages(doc.path) && banner('note', 'A copy that is made of pictures of the pages has only what they show.',
        button('Remove what is hidden', () => makeRedactedCopy({ ...doc, version: plan.from }, []))),
      staying.length > 0 && checkbox('Publish it anyway', { required: true }),
    ],
    submit: async (form, cancelled) => {
      const now = await call('document', ref(doc));
      if (now.version !== plan.from || now.concurrent) throw new Error('this has been changed since you chose Publish; cancel, read it, and publish again');
      const keep = 'keep_metadata' in form;
      return call('publish', { doc: ref(doc), answers: plan.question, as: form.as === plan.path ? form.as : newName(form.as, doc.path), keep_metadata: keep, despite: keep || staying.length > 0, wait: 'local' }, cancelled);
    },
  });
  if (done) await showLink(done, erased);
}

function showPreview(doc, until) {
  const shown = h('.public-preview');
  return dialog({
    until,
    title: 'What the public will get',
    body: [h('p', doc.asPublic ? 'This is the file itself, after any cleaning.' : 'This is the original, with its metadata.'), h('.actions', button('Download it', () => saveCopy(doc))), shown],
    opened: ({ closed }) => viewer(shown, closed, doc),
  });
}

/** @returns {(Node | string)[]} */
const waitingWords = () => [h('strong', 'Waiting to go public. '), 'No host has confirmed the latest copy yet. It goes out by itself unless you withdraw it, and any earlier copy is still public.'];

/** Says, for as long as it is so, that a document has a public copy. */
export function publicBanner(signal, doc) {
  const el = h('');
  const isPublic = scopeOf(doc.scope)?.public;
  live({
    signal,
    when: (event) => event.kind === 'overview' || aboutScope()(event),
    gap: 500,
    load: () => call('publication', ref(doc)).catch((error) => (error.code === 'not_found' ? null : Promise.reject(error))),
    draw: (p) => fill(el, p && banner('note',
      p.state === 'pending' || p.state === 'local' ? waitingWords() : [h('strong', 'Public. '), isPublic ? 'Anyone with the link can read this.' : ['Anyone with the link can read a copy of this', p.path && [', as ', named(p.path)], '. Edits stay private until it is published again. Deleting this takes the copy down.']],
      button('Public link', () => showLink(p, signal)),
      mayPublish(p.scope) && button('Withdraw', () => withdraw(p, signal)))),
    failed: () => {}, // the page around it reports that
  });
  return el;
}

const showLink = (publication, until) => dialog({
  until,
  title: ['The link to ', publication.path ? named(publication.path) : 'the public copy'],
  body: [
    h('p', 'Anyone with Harborline can follow this link, once the space’s hosts have the copy. It says nothing of your space or its members.'),
    copyBox('Public link', publication.link),
    publication.address
      ? [h('p', 'Any browser opens this address. It stays the same if the space’s hosts change.'), copyBox('Web address', publication.address)]
      : h('p.muted', 'It has no web address, since no gateway has been named for your cooperative.'),
  ],
});

export function publishedPage(page, signal) {
  const [ours, followed] = [h(''), h('')];
  fill(page, h('header.heading', h('h1', 'Published'), button('Follow a link', followLink, { drawing: 'plus' })), ours, followed);
  const keep = (el, operation, draw) => live({
    signal,
    when: (event) => event.kind === 'overview' || aboutScope()(event),
    gap: 500,
    load: () => call(operation),
    draw: (all) => fill(el, draw(all ?? [])),
    failed: (error) => fill(el, banner('bad', explain(error))),
  });
  /** @type {Map<string, AbortController>} By public document. Its dialogs have its name, and close when it leaves the list. */
  let listed = new Map();
  keep(ours, 'publications', (all) => {
    const before = listed;
    listed = new Map(all.map((p) => [p.resource, before.get(p.resource) ?? new AbortController()]));
    before.forEach((dialogs, resource) => listed.has(resource) || dialogs.abort());
    return all.length
      ? h('ul.rows.people', all.map((p) => publicationRow(p, listed.get(p.resource).signal)))
      : h('p.muted', 'Your spaces have published nothing. An admin can publish from any document’s page.');
  });
  keep(followed, 'following', (all) => all.length > 0 && [h('h2.section', 'Following'), h('ul.rows.people', all.map(followedRow))]);
}

const withdraw = (p, until) => dialog({
  until,
  title: ['Withdraw ', named(p.path), '?'],
  body: h('p', 'The link stops working once the space’s hosts have heard. Copies that readers saved cannot be taken back.'),
  action: 'Withdraw',
  danger: true,
  submit: () => call('publication/withdraw', { doc: ref(p), wait: 'local' }),
});

function publicationRow(p, gone) {
  return h('li.row', icon('globe'), h('span.what', h('strong', p.version ? link(docHref(p), named(p.path)) : named(p.path)), h('small', `${place(p.scope)} · ${size(p.size)}`)), p.state && stateChip(p.state),
    h('.actions', button('Link', () => showLink(p, gone), { 'aria-label': `Link to ${p.path}` }), mayPublish(p.scope) && button('Withdraw', () => withdraw(p, gone), { 'aria-label': `Withdraw ${p.path}` })));
}

const followLink = () => dialog({
  title: 'Follow a public document',
  action: 'Follow',
  body: field('Link', pasteBox('link'), 'This device keeps a copy up to date. The hosts see your network address, but not who you are.'),
  submit: (form) => call('follow', form),
});

function followedRow(f) {
  return h('li.row', icon('globe'), h('span.what', h('strong', f.withdrawn ? named(f.path || 'A public document') : link('#/followed/' + f.resource, named(f.path))), h('small', standing(f))), h('.actions',
    !f.withdrawn && button('Download', () => saveCopy({ ...f, followed: true }), { 'aria-label': `Download ${f.path}` }),
    button('Stop following', () => call('unfollow', { link: f.resource }).then(changed), { 'data-key': f.resource })));
}
