// The inbox's page: everything that waits for the user's decision, above what they have not read.
import { call } from './api.js';
import { banner, empty, fill, h, link, named } from './dom.js';
import { stuckDrafts } from './draft.js';
import { downloadText } from './files.js';
import { authorOf } from './history.js';
import { forYou, inboxSections } from './inbox.js';
import { lateCutCard } from './late.js';
import { reviewKinds } from './registry.js';
import { showJoined } from './spaces.js';
import { changed, fromStore, may, store } from './store.js';
import { button, dialog, primary, reviewCard as card } from './ui.js';
import { docHref, explain, place, scopeHref } from './words.js';

/** The newest disputed or else set-aside version of each document that the user can decide on, and each such comment. */
const setAside = () => [...Map.groupBy(store.set_aside.filter((v) => may('write', v.scope)), (v) => (v.comment ? v.version : v.resource)).values()].map((all) => all.find((v) => v.disputed) ?? all[0]);

/** Changes that a synced folder holds back until the user decides. */
const held = () => store.folders.flatMap((folder) => (folder.problems ?? []).filter((p) => p.kind === 'held').map((p) => ({ folder, ...p })));

/** The files of each folder that may bring something back, where there are several. */
const heldBatches = () => [...Map.groupBy(held().filter((file) => file.hold === 'undoing'), (file) => file.folder.dir).values()].filter((files) => files.length > 1);

/** The peer's complaint that the guard has forgotten some files, if it has. */
const losses = () => store.problems.filter((text) => text.includes('verify --accept-loss'));

const registered = () => reviewKinds.flatMap((kind) => kind.pick());

export const waiting = () => forYou().length + losses().length + registered().length + held().length + store.notices.length + store.late_cuts.length + setAside().length + stuckDrafts().length;

/** The peer's complaints, without those that have a card of their own. */
const problems = () => [
  ...store.problems.filter((text) => !/harborline (device|unsaved|verify --accept-loss)/.test(text)),
  ...store.folders.flatMap((f) => [
    ...(f.reason ? [`The folder ${f.dir}: ${f.reason}`] : []),
    ...(f.problems ?? []).filter((p) => p.kind !== 'held').map((p) => `In ${f.dir}, ${p.path}: ${p.message}`),
  ]),
  ...store.spaces.flatMap((s) => [
    ...(s.problems ?? []).filter((text) => !/set aside|reissue|until an admin reviews|harborline inbox late/.test(text)).map((text) => `${s.name || 'A space'}: ${text}`),
    ...(s.damaged ?? []).map((name) => `${name} is damaged on this device, and a good copy is being fetched`),
  ]),
];

export function reviewPage(page, signal) {
  const draw = () => {
    const cards = [...losses().map(lossCard), ...reviewKinds.flatMap((kind) => kind.pick().map(kind.card)), ...stuckDrafts().map(draftCard), ...store.late_cuts.map(lateCutCard), ...store.notices.map(noticeCard), ...setAside().map(setAsideCard), ...heldBatches().map(heldBatchCard), ...held().map(heldCard)];
    fill(page, h('header.heading', h('h1', 'Inbox')),
      cards.length > 0 && [h('h2.section', 'To review'), cards],
      store.inbox && !store.inbox.failure && waiting() === 0 && empty('Nothing waits for you', 'Mentions, replies, suggestions and whatever needs your decision appear here.'),
      inboxSections(),
      problems().length > 0 && [h('h2.section', 'Good to know'), problems().map((message) => banner('note', explain({ message })))]);
  };
  fromStore(signal, () => [store.inbox, losses(), registered(), store.notices, store.late_cuts, setAside(), held(), stuckDrafts().length, problems()], draw);
}

/** @param {string} problem */
function lossCard(problem) {
  if (problem.startsWith('the disk has lost')) {
    return card('The disk has lost part of what this device had stored',
      h('p', 'What others have is fetched again. A change that had not left this device is gone, and the text before it is back. Check your latest work.'),
      button('I have checked it', () => call('accept-loss', {}).then(changed)));
  }
  return card('The record of downloads and synced files is damaged, missing or a copy',
    h('p', 'This device can no longer tell where a file came from, so it asks about each one that others could read. If you stop that, a file that it has forgotten can be sent with no question.'),
    h('p', 'If you have only moved Harborline to another disk or computer, it has forgotten nothing. If you put it back from a backup, it has forgotten what came after that.'),
    button('Stop asking', () => call('accept-loss', {}).then(changed)));
}

function noticeCard({ id, from, from_name, space_name }) {
  const accept = async () => {
    const here = location.hash;
    const joined = await call('notice/accept', { id });
    await changed();
    if (location.hash === here) showJoined(joined);
  };
  return card(['An invitation to ', space_name ? named(`“${space_name}”`) : 'a space'],
    h('p', 'From someone who is not in your contacts', from_name && [' and who calls themselves ', named(`“${from_name}”`)],
      `. Anyone can claim a name; their key starts with ${from.slice(0, 12)}. Nothing is downloaded unless you accept, and they are not told if you decline.`),
    button('Decline', () => call('notice/decline', { id }).then(changed)), primary('Accept', accept));
}

/** @param {{scope: string, resource: string, version: string, path: string, comment: string, disputed?: boolean}} remark */
function remarkCard(remark) {
  const { scope, resource, version } = remark;
  /** @param {'accept' | 'decline'} operation */
  const decide = (operation) => () => call(operation, { scope, resource, version }).then(changed);
  return card([named(remark.path), ' has a comment that was set aside'],
    h('div', h('p', named(authorOf(remark)), ' wrote it in ', named(place(scope)),
      remark.disputed ? ', and nobody can tell whether that was before the device that they used lost access.' : ', but it arrived after the device that they used lost access.'), h('blockquote', named(remark.comment))),
    button('Decline', decide('decline')), primary('Accept', decide('accept')));
}

function setAsideCard(version) {
  if (version.comment) return remarkCard(version);
  const read = link(docHref(version, 'history', version.version), 'Read the change', '.button.primary');
  if (version.crossed_deletion) {
    return card([named(version.path), ' was changed while it was being deleted'],
      h('p', named(authorOf(version)), ' wrote it in ', named(place(version.scope)), ' without knowing of the deletion. The document stays deleted unless someone accepts the change.'), read);
  }
  if (version.left_behind) {
    return card([named(version.path), ' has a change that a move left behind'],
      h('p', named(authorOf(version)), ' wrote it in ', named(place(version.scope)), ' while the document was being moved elsewhere. It is not in the document yet.'), read);
  }
  if (version.disputed) {
    return card([named(version.path || 'A locked document'), ' has a disputed change'],
      h('p', named(authorOf(version)), ' wrote it in ', named(place(version.scope)), ', and nobody can tell whether that was before the device that they used lost access. The document cannot be opened until someone chooses.'), read);
  }
  return card([named(version.path || 'A locked document'), ' has a change that was set aside'],
    h('p', named(authorOf(version)), ' wrote it in ', named(place(version.scope)), ', but it arrived after the device that they used lost access. It may be honest offline work, so it was kept for you to read.'),
    read);
}

/**
 * The title of each question that is not about readers, and its answers: to allow the change, and to discard it.
 * @type {Record<string, [string, string, string]>}
 */
const heldQuestions = {
  undoing: [' may bring back what was removed', 'Send it anyway', 'Discard my file'],
  deletion: [' is missing from your folder', 'Delete it for everyone', 'Get it back'],
  sent: [' may have undone later work', 'Keep it so', 'Take that back'],
};

/** @param {{folder: {dir: string, scope: string}, path: string, message: string, hold: string, question?: string}} held */
function heldCard({ folder, path, message, hold, question }) {
  const answer = (/** @type {string} */ how) => () => call(how, { path: `${folder.dir}/${path}`, answers: question }).finally(changed);
  if (heldQuestions[hold]) {
    const [title, allow, discard] = heldQuestions[hold];
    const confirm = () => dialog({
      title: ['Discard ', named(path), '?'],
      body: h('p', 'Whatever only this file has is lost. The folder gets the current text, if there is one.'),
      action: 'Discard',
      danger: true,
      submit: answer('discard'),
    });
    return card([named(path), title], h('p', 'In the folder ', named(folder.dir), '. ', explain({ message })),
      button(discard, hold === 'undoing' ? confirm : answer('discard')), button(allow, answer('allow')));
  }
  const toSource = store.source_spaces.includes(folder.scope);
  return card([named(path), toSource ? ' would reach a source as it is' : ' would reach more people'],
    h('p', 'It was put in the folder ', named(folder.dir), toSource
      ? [', and has not been sent. ', explain({ message }), ' To send a cleaned copy, use Send files under Conversation.']
      : [' from a place with fewer readers, and has not been sent. ', explain({ message }), ' To keep it private, move it back.']),
    link(scopeHref(folder.scope, 'access'), 'Who would see it', '.button'),
    primary(['Share it with ', named(place(folder.scope))], answer('allow')));
}

/** @param {{folder: {dir: string}, path: string}[]} files */
function heldBatchCard(files) {
  const { dir } = files[0].folder;
  // Each is named, since an answer for the directory would also cover its other questions.
  const allow = () => Promise.all(files.map(({ path }) => call('allow', { path: `${dir}/${path}` }))).finally(changed);
  return card(`${files.length} files may bring back what was removed`,
    h('p', 'They are in the folder ', named(dir), ', and each is listed below.'), button('Send them all', allow));
}

function draftCard(draft) {
  const discard = () => dialog({ title: 'Discard your text?', body: h('p', 'This tab has the only copy.'), action: 'Discard', danger: true, submit: () => draft.discard() });
  return card(['Your typing in ', named(draft.doc.path), ' is not saved'],
    h('p', draft.failure ? explain(draft.failure) : 'Someone deleted the document.', ' The text is only in this tab.'),
    button('Discard', discard), link(docHref(draft.doc), 'Open', '.button'), primary('Download my text', () => downloadText(draft.doc, draft.text)));
}
