// The page of one document: its heading, and its text, history or readers.
import { accessView } from './access.js';
import { call, ref } from './api.js';
import { blackoutHref, hasPages } from './blackout.js';
import { CommentPanel } from './comments.js';
import { banner, empty, fill, h, link, named, opening } from './dom.js';
import { draftOf } from './draft.js';
import { editor } from './editor.js';
import { erase } from './erase.js';
import { deleteDocument, download, isMarkdown, moveDocument, settled } from './files.js';
import { takeHit } from './found.js';
import { staleTag } from './freshness.js';
import { guestBanners, guestReaders, shareDocument } from './guests.js';
import { historyView } from './history.js';
import { mayPublish, publicBanner, publish } from './publish.js';
import { redact } from './redact.js';
import { crumbs, whileLevel } from './scope.js';
import { aboutDocument, fromStore, lineage, live, liveNames, may, scopeOf, store } from './store.js';
import { button, tabs } from './ui.js';
import { isOpaque, viewer } from './viewer.js';
import { baseName, count, docHref, explain, folderHref, folderOf, personName, showChip, someone, when } from './words.js';

export function documentPage(page, pageSignal, scope, resource, tab = '', wanted = '') {
  const at = { scope, resource };
  page.classList.add('wide');
  whileLevel(page, pageSignal, scope, (viewSignal) => {
    const erased = new AbortController();
    const signal = AbortSignal.any([viewSignal, erased.signal]);
    const guestCopy = Boolean(scopeOf(scope).for_guest);
    const [title, state, byline, actions, notes, body] = [h(''), h('span'), h('span'), h('.actions'), h(''), h('.content', opening())];
    const comments = tab === '' && !scopeOf(scope).public ? new CommentPanel(signal, at, wanted) : undefined;
    fill(page, h('header.heading', h('', title, h('p.sync', state, byline, staleTag(signal, scopeOf(scope).space))), actions), tabs('Views', [
      [docHref(at), 'Document', tab === ''],
      [docHref(at, 'history'), 'History', tab === 'history'],
      [docHref(at, 'access'), 'Who can see this', tab === 'access'],
    ]), publicBanner(signal, at), guestBanners(signal, at), notes, h('.beside', body, comments?.el), comments?.offer);

    let doc;
    let names = {};
    let editing = false;
    let showing;
    let refused; // the version that the editor could not open
    let shownHeading;
    let mail; // whether it is, once that is known
    const hit = takeHit(at);
    const showState = (now, of = doc) => showChip(state, now, of);
    const showFile = () => {
      editing = false;
      showState(doc.state);
      const key = JSON.stringify([doc.version, doc.concurrent]);
      if (showing !== key) viewer(body, signal, doc, { hit, edit: may('write', scope) && doc.version !== refused && edit });
      showing = key;
    };
    const edit = () => {
      [editing, showing] = [true, undefined];
      editor(body, signal, doc, { showState, sought: hit?.words, passages: comments?.passages, nameOf: (person) => personName(names, person), notText: () => showFile((refused = doc.version)), heldBack });
    };
    const showHold = () => {
      [editing, showing] = [false, undefined];
      fill(body, empty('The new text has not been sent to you yet', 'The team has changed this document. It comes back here once an admin of theirs has looked at it.'));
    };
    /** The hold may have ended since the editor heard of it. */
    const heldBack = () => {
      showHold();
      call('document', ref(at)).then(draw, failed);
    };

    function showHeading() {
      if (!doc || !scopeOf(scope)) return;
      const otherSide = scopeOf(scope).for_guest ? 'the team' : 'a guest';
      fill(byline, 'Changed by ', doc.passed_on || doc.held_back ? otherSide : named(someone(names, doc.author)), doc.written && ', ' + when(doc.written));
      const line = lineage(scopeOf(scope));
      const key = JSON.stringify([doc.path, doc.deleted, doc.held_back, doc.moved, doc.set_aside, doc.disputed, doc.damaged, doc.online_only, doc.pinned, line, mayPublish(scope)]);
      if (shownHeading === key) return;
      shownHeading = key;
      const trail = crumbs(line);
      if (folderOf(doc.path)) trail.append(link(folderHref(doc), named(folderOf(doc.path).slice(0, -1))));
      fill(title, trail, h('h1', named(baseName(doc.path))));
      fill(actions, comments?.toggle, !doc.deleted && [
        button('Download', () => settled(doc).then(() => download({ ...doc, version: '' }))),
        (doc.online_only || doc.pinned || store.light) && button(doc.pinned ? 'Stop keeping offline' : 'Keep offline', async () => {
          doc = { ...doc, pinned: (await call('pin', { doc: ref(doc), pinned: !doc.pinned })).pinned };
          showHeading();
        }),
        may('write', scope) && !guestCopy && [button(h('span', 'Rename', h('span.roomy', ' or move')), () => moveDocument(doc, erased.signal)), button('Delete', () => deleteDocument(doc, erased.signal))],
        may('write', scope) && !guestCopy && hasPages(doc.path) && link(blackoutHref(doc), 'Redact pages', '.button'),
        may('admin', scope) && !guestCopy && button('Share', () => shareDocument(doc, erased.signal)),
        may('write', scope) && !guestCopy && mayPublish(scope) && button('Publish', () => publish(doc, erased.signal), { drawing: 'globe' }),
      ], may('write', scope) && [
        !hasPages(doc.path) && button('Redact', () => redact(doc, comments?.passages.selection?.quote ?? String(getSelection()), erased.signal)),
        button('Erase', () => erase(doc, erased.signal)),
      ]);
      const toHistory = tab !== 'history' && link(docHref(at, 'history'), 'Open history', '.button');
      fill(notes,
        store.source_spaces.includes(scopeOf(scope).space) && banner('note', 'The source can read this, and all that you type in it. They are not shown comments.'),
        doc.deleted && !doc.held_back && banner('warn', doc.moved ? 'This document was moved to another space or group. Its history and comments stay here.' : 'This document was deleted. An earlier version can be restored.', toHistory),
        doc.disputed && banner('bad', `This document’s text is disputed: nobody can tell whether a change was made before or after its author’s device lost access. ${may('write', scope) ? 'Accept or decline it in the history.' : 'A writer has to choose.'}`, toHistory),
        doc.set_aside > 0 && !doc.disputed && may('write', scope) && banner('warn', `${count(doc.set_aside, 'version')} arrived after ${doc.moved ? 'the move' : 'the author’s device lost access'}. Nothing of that is in the document unless someone accepts it.`, toHistory),
        doc.damaged && banner('bad', explain({ code: 'damaged' })));
    }

    /** Takes the text out of the tab too, with any typing that was not saved. */
    function showErased() {
      draftOf(resource)?.discard();
      erased.abort();
      fill(page, empty('This document has been erased'));
    }

    function failed(error) {
      if (error.erased) return showErased();
      if (editing || tab !== '') return; // those views report for themselves
      fill(body, error.code === 'not_found' ? empty('There is nothing to show yet', 'It has not reached this device, or all its versions wait for review in its history.') : banner('bad', explain(error)));
      showing = undefined;
    }

    function draw(latest) {
      if (signal.aborted) return;
      doc = latest;
      if (comments) comments.ended = Boolean(doc.deleted);
      showHeading();
      if (tab !== '') return showState(doc.state);
      if (editing) return;
      const unsent = draftOf(resource)?.unsent;
      if (doc.held_back && !unsent) return showHold();
      if (doc.disputed && !unsent) {
        showing = undefined;
        return fill(body, empty('There is no current text', 'Both texts are in the history.'));
      }
      if (!unsent && (doc.version === refused || doc.deleted || mail || isOpaque(doc))) return showFile();
      edit();
    }

    live({
      signal,
      when: aboutDocument(resource),
      load: async () => {
        const latest = await call('document', ref(at));
        if (tab === '' && !editing && !latest.deleted && !isMarkdown(latest.path) && !isOpaque(latest)) mail ??= await call('view/mail', ref(at)).catch(() => undefined); // the editor says why
        return latest;
      },
      failed,
      draw,
    });
    fromStore(signal, () => scopeOf(scope) && lineage(scopeOf(scope)), showHeading); // A guest's group is named after the document.
    liveNames(signal, scope, (known) => showHeading((names = known)));
    if (tab === 'history') historyView(body, signal, at, wanted);
    if (tab === 'access') {
      const team = h('');
      fill(body, guestReaders(signal, at), team);
      accessView(team, signal, scope);
    }
  });
}
