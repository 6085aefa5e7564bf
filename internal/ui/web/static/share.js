// Sharing a space or group with a contact, a pasted card, a whole group, or whoever gets an invitation.
import { call } from './api.js';
import { changeDialog } from './confirmation.js';
import { banner, fill, h } from './dom.js';
import { expiry, showInvitation } from './invite.js';
import { atLeast, isMe, may, readable, store } from './store.js';
import { checkbox, copyBox, dialog, field, input, pasteBox, select, toast } from './ui.js';
import { levels, place, scopeName } from './words.js';

const levelHelp = {
  read: 'Reads and downloads everything here, its history too.',
  write: 'Also writes, uploads and deletes.',
  admin: 'Also adds and removes people, and reads every group inside.',
};

/**
 * The midnight that ends a day, in this browser's time zone.
 * @param {string} day as a date field gives it, or empty
 */
export const endOf = (day) => (day ? new Date(`${day}T24:00`).toISOString() : undefined);

export async function share(scope) {
  const admin = may('admin', scope.scope);
  const { grants } = await call('graph', { scope: scope.scope });
  const mine = (grants ?? []).filter((g) => g.live && g.can_share && isMe(g.person) && g.scope === scope.scope);
  const offered = Object.keys(levels).filter((level) => admin || mine.some((g) => atLeast(g.level, level)));
  const title = `Share ${scopeName(scope)}`;
  if (!offered.length) return dialog({ title, body: h('p', 'You cannot invite people here. Ask one of the admins, who are listed under “Who can see this”.') });

  const groups = admin ? readable().filter((s) => s.space === scope.space && s.scope !== scope.scope) : [];
  const who = select('who', [
    ['invite', 'Someone new, by invitation link'],
    ['card', 'Someone new, by their card'],
    ...store.contacts.map((c) => ['person:' + c.person, c.name]),
    ...groups.map((s) => ['group:' + s.scope, `Everyone in ${place(s.scope)}`]),
  ]);
  const level = select('level', offered.map((l) => [l, levels[l]]), offered.includes('write') ? 'write' : 'read');
  const [more, help] = [h('.stack'), h('small')];
  const invites = checkbox('May invite others', { name: 'can_share' }, 'If you remove this person later, you choose whether their invitees stay.');
  const history = checkbox('Include earlier versions', { name: 'history', checked: true }, 'They show what was cut from a text. Deleted documents are never included.');
  const lastDay = field('Last day (optional)', input('last_day', { type: 'date', required: false }), 'Their access ends by itself after this day, even while you are offline.');
  const adjust = () => {
    const toGroup = who.value.startsWith('group:');
    for (const option of level.options) option.disabled = toGroup && option.value === 'admin';
    if (toGroup && level.value === 'admin') level.value = 'write';
    invites.hidden = invites.firstChild.disabled = toGroup || level.value === 'admin';
    help.textContent = levelHelp[level.value];
  };
  level.onchange = adjust;
  who.onchange = () => {
    fill(more,
      who.value === 'card' && [field('Their name', input('name'), 'They are saved as a contact.'), field('Their card', pasteBox('card'), 'They find it under Contacts. Make sure that it really came from them.')],
      who.value === 'invite' && [field('Their name (optional)', input('name', { required: false })), expiry()]);
    adjust();
  };
  who.onchange();

  let request;
  const done = await changeDialog({
    title,
    action: 'Share',
    body: [field('With', who), more, h('label.field', h('span', 'Access'), level, help), invites, history, lastDay],
    submit: async (form) => {
      const terms = { scope: scope.scope, level: form.level, can_share: Boolean(form.can_share), no_history: !form.history, until: endOf(form.last_day) };
      const [kind, id] = form.who.split(':');
      if (kind === 'invite') return { invitation: await call('invite', { ...terms, for: form.name, expires: form.expires, qr: true }) };
      request = kind === 'group' ? { ...terms, group: id } : { ...terms, who: id ?? form.card, name: form.name };
      return call('grant', request);
    },
  });
  if (done?.invitation) return showInvitation(done.invitation, 'They paste it into “Join with a link”.');
  if (done && done.level !== request.level) return offerToLower(request, done);
  if (!done?.person) return done && toast('Shared.');
  return dialog({
    title: 'Shared',
    body: [banner('good', 'Their devices are being told. If you are not yet their contact, it waits for them under “To review”.'), h('p', 'You can also send them this link, which works for nobody else.'), copyBox('Link', done.link)],
  });
}

/** Sharing only adds, so someone who had more still has it. */
async function offerToLower(request, { level, why }) {
  const lowered = await changeDialog({
    title: 'They already have more',
    action: `Lower to “${levels[request.level]}”`,
    body: [banner('warn', `Their access is still “${levels[level]}”. ${why}`), h('p', 'Lowering it keeps the people they invited.')],
    submit: () => call('grant', { ...request, lower: true }),
  });
  if (!lowered) return;
  if (lowered.level === request.level) return void toast(`Their access is now “${levels[request.level]}”.`);
  await dialog({ title: 'They still have more', body: banner('warn', `Their access is “${levels[lowered.level]}”, and has to be changed where it comes from. ${lowered.why}`) });
}
