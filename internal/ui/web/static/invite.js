// Single-use invitations, for colleagues and for outside sources.
import { call } from './api.js';
import { fill, h, named } from './dom.js';
import { aboutAccess, changed, live, store } from './store.js';
import { button, copyBox, dialog, field, input, qrCode, select } from './ui.js';
import { explain, lasting, levels, thisDevice, when } from './words.js';

const states = {
  open: 'Not used yet',
  waiting: 'Accepted; completes when the inviter’s device is online',
  offline: `Waits, since ${thisDevice} is offline`,
  admitted: 'Joined',
  used: 'Someone else used it first. Tell the person who sent it',
  expired: 'Expired',
  withdrawn: 'Withdrawn',
  failed: 'The inviter can no longer share this',
  barred: 'Refused, since your access was taken away after it was made. Ask for a new one',
};

export const expiry = () => field('The link works for', select('expires', [['1h', 'An hour'], ['24h', 'A day'], ['168h', 'A week'], ['720h', '30 days']], '168h'));

export async function showInvitation(invitation, howToUse) {
  await dialog({
    title: 'Send this invitation',
    body: [
      h('p', `It lets in whoever uses it first, so send it privately. It expires ${when(invitation.expires)}, and is shown only now. ${howToUse}`),
      copyBox('Invitation', invitation.phone_link ?? invitation.link),
      qrCode(invitation.qr, 'The invitation as a QR code'),
    ],
  });
}

export async function inviteSource() {
  const invitation = await dialog({
    title: 'Invite a source',
    action: 'Create invitation',
    body: [
      h('p', 'This makes a space for you and one outside source. You are in it under a fresh identity, so neither they nor its hosts learn your usual one, and your colleagues learn nothing of them.'),
      field('Name of the space (optional)', input('name', { required: false }), 'The source sees it too. Do not use their name.'),
      expiry(),
    ],
    submit: ({ name, expires }, closed) => call('source', { name, expires, qr: true, interactive: true }, closed).catch(async (/** @type {Error & {code?: string}} */ error) => {
      if (error.code !== 'held') throw error;
      const agreed = await dialog({ title: 'The hosts could give you away', action: 'Make it anyway', danger: true, body: [h('p', explain({ message: error.message })), h('p', 'A network with more community peers avoids this.')] });
      return agreed ? call('source', { name, expires, qr: true, confirmed: true }, closed) : false;
    }),
  });
  if (invitation) await showSourceLink(invitation);
}

export async function showSourceLink(invitation) {
  const shared = invitation.shared_hosts ? ' A host of this space has seen your everyday key or may be sent it, and could match the two by your address.' : '';
  await showInvitation(invitation, 'The source starts Harborline and chooses “I am a source”.' + shared);
}

/** Keeps el showing the wanted invitations, or nothing if there are none. */
export function invitationList(el, signal, wanted) {
  const row = (i) => h('li.row',
    h('span.what', h('strong', named(i.name || (i.received ? 'An invitation to you' : i.source ? 'A source' : 'Whoever has the link'))),
      h('small', [!/^[0-9a-f]{32,}$/.test(i.scope) && i.scope, i.state !== 'admitted' && levels[i.level], i.paused ? 'Paused, since this device was put back from a backup. Keep it unless you had withdrawn it' : states[i.state],
        i.state === 'open' && `expires ${when(i.expires)}`,
        i.state === 'open' && i.until && `access lasts${lasting(i.until)}`].filter(Boolean).join(' · '))),
    i.paused && button('Keep', () => call('invitation/keep', { id: i.id }).then(changed), { 'data-key': `keep-${i.id}` }),
    i.state === 'open' && !i.received && button('Withdraw', () => call('invitation/withdraw', { id: i.id }).finally(changed), { 'data-key': i.id }));
  live({
    signal,
    when: (event) => aboutAccess(event) || event.kind === 'overview',
    gap: 500,
    load: async () => (await call('invitations')).filter(wanted).map((i) => (i.state === 'waiting' && !store.attached ? { ...i, state: 'offline' } : i)),
    draw: (all) => fill(el, all.length > 0 && [h('h2.section', 'Invitations'), h('ul.rows', all.map(row))]),
    failed: () => fill(el),
  });
}
