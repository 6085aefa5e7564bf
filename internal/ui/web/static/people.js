// The user's card, contacts and invitations.
import { call } from './api.js';
import { avatar, empty, fill, h, link, named } from './dom.js';
import { invitationList, inviteSource } from './invite.js';
import { onPhone } from './platform.js';
import { offboard } from './offboard.js';
import { fromStore, store } from './store.js';
import { button, copyBox, dialog, field, input, pasteBox, primary } from './ui.js';

export function peoplePage(page, signal) {
  const [contacts, invitations] = [h(''), h('')];
  fill(page,
    h('header.heading', h('h1', 'Contacts'), h('.actions', !onPhone && button('Invite a source', inviteSource), primary('Add a contact', addContact, { drawing: 'plus' }))),
    h('section.card', h('h2', 'Your card'), h('p', 'Send it to anyone who should share a space with you. It holds no name, and opens nothing by itself.'), copyBox('Your card', store.me.card)),
    contacts, invitations);
  fromStore(signal, () => store.contacts, (all) => fill(contacts,
    all.length ? h('ul.rows.people', all.map(contactRow)) : empty('No contacts yet', 'What a contact shares with you arrives without asking.')));
  invitationList(invitations, signal, () => true);
}

const addContact = () => dialog({
  title: 'Add a contact',
  action: 'Add',
  body: [field('Name', input('name'), 'Only you see this name.'), field('Their card', pasteBox('card'))],
  submit: (form) => call('contact', form),
});

function contactRow({ name, person }) {
  const verify = async () => dialog({
    title: ['Safety code with ', named(name)],
    body: [
      h('p.safety', (await call('contact/code', { name: person })).code),
      h('p', 'Read it to each other in person or on a call. If you both see the same digits, nobody swapped a card on its way.'),
    ],
  });
  const rename = () => dialog({
    title: ['Rename ', named(name)],
    action: 'Rename',
    body: field('Name', input('name', { value: name }), 'Only you see this name.'),
    submit: (form) => call('contact/rename', { who: person, name: form.name }),
  });
  const forget = () => dialog({
    title: ['Forget ', named(name), '?'],
    body: h('p', 'They keep whatever you have shared. To take that away, remove them under “Who can see this”.'),
    action: 'Forget',
    submit: () => call('contact/remove', { name }),
  });
  return h('li.row', avatar(name, person), h('span.what', h('strong', named(name))),
    h('.actions', link(`#/sees/${person}`, 'What they can see'), button('Safety code', verify, { 'aria-label': `Safety code with ${name}` }), button('Rename', rename, { 'aria-label': `Rename ${name}` }), button('Remove from everything', () => offboard(person, name), { 'aria-label': `Remove ${name} from everything` }), button('Forget', forget, { 'aria-label': `Forget ${name}` })));
}
