// The first page: what changed lately, or how to begin.
import { startAgain } from './anew.js';
import { call } from './api.js';
import { findSpaces, isConfined, isRetired } from './devices.js';
import { banner, empty, fill, h, link, named, opening } from './dom.js';
import { staleBanner } from './freshness.js';
import { invitationList } from './invite.js';
import { documentRow, lockedIn } from './listing.js';
import { waiting } from './review.js';
import { leftOut } from './search.js';
import { onPhone } from './platform.js';
import { joinSpace, newSpace } from './spaces.js';
import { aboutScope, fromStore, live, readable, store, update } from './store.js';
import { button, copyBox, primary } from './ui.js';
import { count, explain, place } from './words.js';

export function homePage(page, signal) {
  const [notice, removals, invitations, body] = [h(''), h(''), h(''), h('', opening())];
  fill(page, h('header.heading', h('h1', 'Recent')), notice, removals, staleBanner(signal), invitations, body);
  // The answer to an invitation can come days later, and "used" means that it may have been intercepted.
  invitationList(invitations, signal, (i) => i.received && (i.state === 'waiting' || (i.state === 'used' && Date.parse(i.expires) > Date.now()) || (i.state !== 'admitted' && !readable().length)));
  fromStore(signal, waiting, (n) => fill(notice, n > 0 && banner('warn', `${count(n, 'thing waits', 'things wait')} for your review.`, link('#/review', 'Review', '.button'))));
  fromStore(signal, untoldRemovals, (spaces) => fill(removals, spaces.map(removalBanner)));
  const reload = live({
    signal,
    when: aboutScope(),
    gap: 1000,
    load: async () => [await call('recent'), readable(), anyLocked(), isRetired()],
    failed: (error) => fill(body, banner('bad', explain(error))),
    draw: ([{ documents, left_out }, scopes, locked]) => fill(body, leftOut(left_out), documents.length
      ? h('ul.rows', documents.map((doc) => documentRow(doc, { detail: place(doc.scope) })))
      : isRetired() ? retired() : !left_out.length && (scopes.length ? nothingToRead(locked) : welcome())),
  });
  fromStore(signal, () => [readable(), isRetired(), anyLocked()], reload);
}

const untoldRemovals = () => store.spaces.filter((s) => s.person_removed && !localStorage.getItem('told:' + s.heads[0])).map(({ name, heads }) => ({ name, heads }));

/** It is dismissed by the latest record, so that a second removal is told too. */
const removalBanner = ({ name, heads }) => banner('warn', ['Your access to ', name ? named(name) : 'a space', ' has ended, so its documents are gone from this device.'],
  button('Dismiss', () => update(localStorage.setItem('told:' + heads[0], 'yes'))));

const anyLocked = () => readable().some(({ scope }) => lockedIn(scope));

/** @param {boolean} locked */
const nothingToRead = (locked) => (locked
  ? empty('Only locked documents', 'This device does not have their keys.')
  : empty('No documents yet', 'Open a space to write or upload the first one.'));

const retired = () => empty('This device has been retired', 'It is locked out of your spaces. If that was not your doing, use your recovery code on another computer.', startAgain());

const welcome = () => isConfined() ? empty('No space is here', 'This device has only the spaces that were chosen for it, once they have arrived and while you are in them.') : h('.cards',
  h('section.card', h('h2', 'Start a space'), h('p', 'A space holds a newsroom’s or a story’s documents. You decide who is in it, and nobody else can read it.'), primary('New space', newSpace, { drawing: 'plus' })),
  h('section.card', h('h2', 'Join colleagues'), h('p', 'Paste an invitation, or send your card to someone who can share a space with you.'), copyBox('Your card', store.me.card), button('Join with a link', () => joinSpace())),
  !onPhone && h('section.card', h('h2', 'Had spaces before?'), h('p', 'Your recovery code finds them again, once this computer knows where the network is.'), button('Find my spaces', () => findSpaces())),
);
