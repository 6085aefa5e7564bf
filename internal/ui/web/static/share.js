// Sharing a space or group with a contact, a pasted card, a whole group, or whoever gets an invitation.
import { call } from './api.js';
import { changeDialog, heldBy } from './confirmation.js';
import { banner, fill, h } from './dom.js';
import { expiry, showInvitation } from './invite.js';
import { atLeast, isMe, may, readable, store } from './store.js';
import { checkbox, copyBox, dialog, field, input, pasteBox, select, toast } from './ui.js';
import { levels, place, scopeName } from './words.js';

const levelHelp = {
  read: 'Reads and downloads everything here, its history too.',
  comment: 'Also comments and suggests, but cannot change any text.',
  write: 'Also writes, uploads and deletes.',
  admin: 'Also adds and removes people, and reads every group inside.',
};

/**
 * The midnight that ends a day, in this browser's time zone.
 * @param {string} day as a date field gives it, or empty
 */
export const endOf = (day) => (day ? new Date(`${day}T24:00`).toISOString() : undefined);

/** The reverse of endOf. */
export const lastDayOf = (until) => (until ? new Date(new Date(until) - 1).toLocaleDateString('sv') : '');

/**
 * The people to choose from: contacts, and then the other members of a space. Those name themselves, so each has the start of their ID.
 * @param {string} space
 * @returns {Promise<[string, string][]>} IDs and labels
 */
export async function peopleToPick(space) {
  const { access, in_groups = [] } = await call('graph', { scope: space });
  const members = [...access, ...in_groups].filter((a) => a.person && a.level !== 'hold' && !isMe(a.person) && !store.contacts.some((c) => c.person === a.person));
  return [
    ...store.contacts.map((c) => [c.person, c.name]),
    ...members.map((a) => [a.person, `${a.name || 'Unnamed'} (member ${a.person.slice(0, 12)}, not a contact)`]).sort((a, b) => a[1].localeCompare(b[1])),
  ];
}

export async function share(scope) {
  const admin = may('admin', scope.scope);
  const { grants } = await call('graph', { scope: scope.scope });
  const mine = grants.filter((g) => g.live && g.can_share && isMe(g.person) && g.scope === scope.scope);
  const offered = Object.keys(levels).filter((level) => admin || mine.some((g) => atLeast(g.level, level)));
  const title = `Share ${scopeName(scope)}`;
  if (!offered.length) return dialog({ title, body: h('p', 'You cannot invite people here. Ask one of the admins, who are listed under “Who can see this”.') });

  const groups = admin ? readable().filter((s) => s.space === scope.space && s.scope !== scope.scope) : [];
  const who = select('who', [
    ['invite', 'Someone new, by invitation link'],
    ['card', 'Someone new, by their card'],
    ...(await peopleToPick(scope.space)).map(([person, label]) => ['person:' + person, label]),
    ...groups.map((s) => ['group:' + s.scope, `Everyone in ${place(s.scope)}`]),
  ]);
  const usual = offered.includes('write') ? 'write' : 'read';
  const level = select('level', offered.map((l) => [l, levels[l]]), usual);
  const [more, help] = [h('.stack'), h('small')];
  const invites = checkbox('May invite others', { name: 'can_share' }, 'If you remove this person later, you choose whether their invitees stay.');
  const history = checkbox('Include earlier versions', { name: 'history', checked: true }, 'They show what was taken out of a text. Deleted documents are never included.');
  const day = input('last_day', { type: 'date', required: false });
  const lastDay = field('Last day (optional)', day, 'Their access ends by itself after this day, even while you are offline.');
  const adjust = () => {
    const toGroup = who.value.startsWith('group:');
    for (const option of level.options) option.disabled = toGroup && option.value === 'admin';
    if (toGroup && level.value === 'admin') level.value = 'write';
    invites.hidden = invites.firstChild.disabled = toGroup || level.value === 'admin';
    help.textContent = levelHelp[level.value];
  };
  level.onchange = adjust;
  let present;
  who.onchange = () => {
    const chosen = who.value.split(':')[1];
    const before = present;
    present = grants.findLast((g) => g.live && !g.renewed_by && g.scope === scope.scope && g.level !== 'hold' && (g.person || g.group) === chosen);
    // What is sent replaces their terms, so the form starts from those.
    if (present || before) {
      level.value = offered.includes(present?.level) ? present.level : usual;
      invites.firstChild.checked = Boolean(present?.can_share);
      history.firstChild.checked = !present?.no_history;
      day.value = lastDayOf(present?.until);
    }
    fill(more,
      present && banner('note', 'They have access already. What you choose here replaces their terms, and the people they invited stay. If you take something away and also change the last day, those people have their access from you afterwards.'),
      who.value === 'card' && [field('Their name', input('name'), 'They are saved as a contact.'), field('Their card', pasteBox('card'), 'They find it under Contacts. Make sure that it really came from them.')],
      who.value === 'invite' && [field('Their name (optional)', input('name', { required: false })), expiry()]);
    adjust();
  };
  who.onchange();

  const done = await changeDialog({
    title,
    action: 'Share',
    body: [field('With', who), more, h('label.field', h('span', 'Access'), level, help), invites, history, lastDay],
    submit: async (form) => {
      const until = form.last_day === lastDayOf(present?.until) ? present?.until : endOf(form.last_day);
      const terms = { scope: scope.scope, level: form.level, can_share: Boolean(form.can_share), no_history: !form.history, until };
      const [kind, id] = form.who.split(':');
      if (kind === 'invite') return { invitation: await call('invite', { ...terms, for: form.name, expires: form.expires, qr: true }) };
      return call('grant', kind === 'group' ? { ...terms, group: id } : { ...terms, who: id ?? form.card, name: form.name });
    },
  });
  if (done?.invitation) return showInvitation(done.invitation, 'They paste it into “Join with a link”.');
  if (done?.why) return dialog({ title: 'They still have more', body: [banner('warn', `Their access is “${levels[done.level]}” on other terms too, which have to be changed where they come from. ${done.why}`), done.confirmation && h('p', `The rest of the change is made. ${heldBy(done.confirmation)}`)] });
  if (done && (present || done.confirmation)) return void toast('Their terms are changed.');
  if (!done?.person) return done && toast('Shared.');
  return dialog({
    title: 'Shared',
    body: [banner('good', 'Their devices are being told. If you are not yet their contact, it waits for them under “To review”.'), h('p', 'You can also send them this link, which works for nobody else.'), copyBox('Link', done.link)],
  });
}
