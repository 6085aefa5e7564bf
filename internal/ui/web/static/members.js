// @ts-check
// The cooperative's list of members: finding people, the keepers' work, and the questions that come of it.
import { call } from './api.js';
import { avatar, banner, empty, fill, h, link, named } from './dom.js';
import { saveFile } from './files.js';
import { expiry } from './invite.js';
import { latestAnswer } from './latest.js';
import { describeSuspension, offboard } from './offboard.js';
import { pages, reviewKinds } from './registry.js';
import { aboutAccess, changed, fromStore, isMe, live, store } from './store.js';
import { button, checkbox, copyBox, dialog, field, input, paged, pasteBox, primary, reviewCard, tabs, toast } from './ui.js';
import { count, explain, levels, list, scopeHref } from './words.js';

/**
 * @typedef {{id: string, kind: 'join' | 'suspend' | 'keepers' | 'list' | 'restore' | 'warning', text: string}} Question
 * @typedef {{list: string, name: string, link: string, current: boolean, keeper: boolean, suspended: boolean, gateway: string, questions: Question[]}} Cooperative
 * @typedef {{person: string, name: string, contact: string, keeper: boolean, suspended: boolean}} Member
 * @typedef {{members: {name: string, teams: string[], person: string, before?: 'listed' | 'invited', problem: string}[], new_teams: string[], invited: number, file?: string}} Imported
 */

/** @returns {Cooperative} */
const cooperative = () => store.cooperative ?? { questions: [] };

/** The most that the peer takes, with room for its encoding. */
const maxTableBytes = 5 << 19;

/** @param {'members' | 'teams' | 'network'} current */
export const memberTabs = (current) => tabs('Members', [['#/members', 'Members', current === 'members'], ['#/teams', 'Teams', current === 'teams'],
  ...cooperative().keeper ? [['#/network', 'Network', current === 'network']] : []]);

pages.set('members', (page, signal) => {
  fromStore(signal, () => [cooperative().list, cooperative().keeper, cooperative().suspended, cooperative().current], () => {
    const { list: joined, name, keeper, suspended, current, link: toServe } = cooperative();
    fill(page,
      h('header.heading', h('h1', joined ? named(name) : 'Members'),
        h('.actions', keeper && [button('Keepers', changeKeepers), button('Gateway', changeGateway), button('Import a file', importFile), primary('Add a member', addMember, { drawing: 'plus' })], joined && !keeper && button('Leave', leave))),
      memberTabs('members'),
      !joined && empty('You are on no list of members', 'A keeper’s invitation puts you on your cooperative’s. If it has none yet, you can start one.', button('Start a list', start)),
      suspended && banner('bad', 'The keepers have suspended you.'),
      keeper && !current && h('section.card', h('p', 'If the network does not carry this list yet, send this to one of its operators. They run “harborline members serve” with it, once.'), copyBox('The list’s link', toServe)),
      joined && !suspended && (current || !keeper) && finder(signal));
  });
});

/** @param {AbortSignal} signal */
function finder(signal) {
  const results = h('', { role: 'status' });
  const show = latestAnswer(results);
  const box = /** @type {HTMLInputElement} */ (input('name', { type: 'search', required: false, oninput: () => search() }));
  /** A page can have no match although later ones do. */
  async function load(/** @type {string} */ name, after = '') {
    for (;;) {
      const found = await call('members', { name, after }, signal);
      if (found.members.length > 0 || !(after = found.next)) return found;
    }
  }
  function search(/** @type {Member[]} */ earlier = [], after = '') {
    show(() => load(box.value, after), (/** @type {{members: Member[], next: string}} */ { members, next }) => {
      const all = [...earlier, ...members].sort((a, b) => a.name.localeCompare(b.name));
      fill(results, all.length ? h('ul.rows.people', all.map((m) => memberRow(m, search))) : h('p.muted', 'Nobody on the list has that name. Type three letters or more.'),
        next && button('Show more', () => search(all, next)));
    });
  }
  search();
  addEventListener('members-changed', () => search(), { signal });
  return [field('Find a member', box, 'These names are a keeper’s word, and are not verified. Compare a safety code before you share anything sensitive.'), results];
}

const listChanged = () => dispatchEvent(new Event('members-changed'));

/**
 * @param {Member} member
 * @param {() => void} again
 */
function memberRow({ person, name, contact, keeper, suspended }, again) {
  const shown = name || 'Unnamed';
  const befriend = async () => {
    const { code } = await call('contact/code', { name: person });
    await dialog({
      title: ['Add ', named(shown), ' to your contacts'],
      action: 'Add',
      body: [h('p', 'To be sure that this is who you think, read this code to each other in person or on a call.'), h('p.safety', code), field('Name', input('name', { value: name }), 'Only you see this name.')],
      submit: (form) => call('contact', { name: form.name, card: person }),
    });
    again();
  };
  const relist = () => dialog({
    title: ['List ', named(shown), ' again?'],
    action: 'List again',
    body: h('p', 'That gives back no access. It lets admins and leads share with them again.'),
    submit: () => call('members/add', { name: shown, who: person, again: true }),
  }).then(listChanged);
  return h('li.row', avatar(shown, person),
    h('span.what', h('strong', named(shown), isMe(person) && h('span.tag', 'You'), keeper && h('span.tag', 'Keeper'), suspended && h('span.tag', 'Suspended')),
      h('small', `Key ${person.slice(0, 12)}`, contact && [', your contact ', named(contact)])),
    h('.actions', link(`#/sees/${person}`, 'What they can see'),
      !contact && !isMe(person) && !suspended && button('Add to contacts', befriend, { 'aria-label': `Add ${shown} to contacts` }),
      cooperative().keeper && suspended && button('List again', relist, { 'aria-label': `List ${shown} again` }),
      cooperative().keeper && !keeper && button('Remove from everything', () => offboard(person, shown).then(listChanged), { 'aria-label': `Remove ${shown} from everything` })));
}

const start = () => dialog({
  title: 'Start a list of members',
  action: 'Start',
  body: [field('Name of the cooperative', input('name')), h('p', 'You will be its keeper. Add a second one soon, so that one stolen device can suspend nobody.')],
  submit: (form) => call('cooperative/start', form),
});

const leave = () => dialog({
  title: 'Forget this list?',
  action: 'Forget',
  body: h('p', 'You keep whatever access you have, and your spaces go on following the list.'),
  submit: () => call('cooperative/leave'),
});

async function addMember() {
  /** @type {{space: string, name: string, lead: boolean}[]} */
  const teams = (await call('teams')).filter((/** @type {{lead: boolean}} */ team) => team.lead);
  const added = await dialog({
    title: 'Add a member',
    action: 'Add',
    body: [field('Name', input('name'), 'Members find them by it.'), field('Their card (optional)', pasteBox('card', { required: false }), 'Without it, you get a link to send them.'), expiry(),
      teams.map((team) => checkbox(['Put them in the team ', named(team.name)], { name: team.space }))],
    submit: (form) => call('members/add', { name: form.name, who: form.card.trim(), expires: form.expires, teams: teams.map((team) => team.space).filter((space) => form[space]) }),
  });
  listChanged();
  if (added?.link) await dialog({ title: 'Send them this link, privately', body: [copyBox('Invitation', added.link), h('p', 'It lists the first person who uses it. This device lets them in when it is online.')] });
  else if (added) toast('They are on the list, and their devices are being told.');
}

/** @param {File} file */
async function encoded(file) {
  if (file.size > maxTableBytes) throw new Error('The file is too large. Split it.');
  return btoa(Array.from(new Uint8Array(await file.arrayBuffer()), (byte) => String.fromCharCode(byte)).join(''));
}

/** @param {Imported['members'][number]} member */
function plannedRow({ name, teams, person, before, problem }) {
  const fate = before ? `They are ${before} already.` : person ? `By the card of ${person.slice(0, 12)}.` : 'To be invited.';
  return h('li.row', h('span.what', h('strong', named(name), teams.map((team) => h('span.tag', named(team)))), h('small', problem ? explain({ message: problem }) : fate)));
}

async function importFile() {
  /** @type {{file: string, expires: string} | undefined} */
  let request;
  /** @type {Imported | undefined} */
  const plan = await dialog({
    title: 'Import members',
    action: 'Next',
    body: [field('CSV file', input('table', { type: 'file', accept: '.csv,.tsv,.txt' }), 'Its first row heads the columns Name, and if wanted Card and Teams. Each row without a card gets an invitation.'), expiry()],
    submit: async (form) => call('members/import', { ...(request = { file: await encoded(form.table), expires: form.expires }), dry_run: true }),
  });
  /** @type {Imported | undefined} */
  const done = plan && await dialog({
    title: `Import ${count(plan.members.length, 'person', 'people')}?`,
    action: 'Import',
    body: [h('p', `${plan.members.filter((m) => m.person).length} will be listed by their cards, and ${plan.invited} get a link.`),
      paged(h('ul.rows'), plan.members, plannedRow, {}),
      plan.new_teams.length > 0 && h('p', 'These teams will be made, with you as their lead: ', named(list(plan.new_teams)), '.')],
    submit: () => call('members/import', request),
  });
  if (!done) return;
  listChanged();
  const { file } = done;
  const download = () => saveFile(new Blob([Uint8Array.from(atob(file ?? ''), (c) => c.charCodeAt(0))]), 'invitations.csv');
  await dialog({
    title: 'Imported',
    body: [done.members.filter((m) => m.problem).map((m) => banner('warn', [named(m.name), ': ', explain({ message: m.problem })])),
      file ? [h('p', 'Send each person their own invitation, privately. Importing the file again gives the unused ones again.'), primary('Download the invitations', download)] : h('p', 'Their devices are being told.')],
  });
}

async function changeKeepers() {
  /** @type {Member[]} */
  const keepers = (await call('members', { keepers: true })).members;
  /** @type {{person: string, name: string}[]} */
  const others = store.contacts.filter((/** @type {{person: string}} */ c) => !keepers.some((k) => k.person === c.person));
  const choice = (/** @type {{person: string, name: string}} */ p, /** @type {boolean} */ checked) => checkbox([named(p.name || 'Unnamed'), ` (${p.person.slice(0, 12)})`], { name: p.person, checked });
  const done = await dialog({
    title: 'Keepers',
    action: 'Save',
    body: [h('p', 'Keepers list members, and two of them suspend one. They get no access to any space. A new keeper has to be a member, and your contact. Saving also bars the devices that the keepers have retired.'),
      keepers.map((k) => choice(k, true)), others.map((c) => choice(c, false))],
    submit: (form) => call('cooperative/keepers', { keepers: Object.keys(form) }),
  });
  tellDecision(done);
}

async function changeGateway() {
  tellDecision(await dialog({
    title: 'The cooperative’s gateway',
    action: 'Save',
    body: field('Web address', input('gateway', { required: false, value: cooperative().gateway, placeholder: 'https://news.example.org' }),
      'Whatever members publish gets an address below this one. Its operator has to serve all public documents there, and readers have to trust them. Leave it empty for none.'),
    submit: (form) => call('cooperative/gateway', { address: form.gateway }),
  }));
}

/** @param {{ proposed: boolean, text: string } | undefined} done */
function tellDecision(done) {
  listChanged();
  if (done) toast(done.proposed ? 'Nothing changes until a second keeper agrees. They are being asked.' : done.text);
}

const titles = { join: 'Join a cooperative?', suspend: 'Suspend a member?', keepers: 'Change the keepers?', list: 'List a member again?', restore: 'People lost access along with someone else', warning: 'This needs your attention' };
const accepts = { join: 'Join', suspend: 'Suspend', keepers: 'Agree', list: 'List again', restore: 'Let them back in', warning: '' };

reviewKinds.push({
  pick: () => cooperative().questions,
  card(/** @type {Question} */ { id, kind, text }) {
    const drop = kind === 'keepers' && checkbox('Take off the list those whom only a retired device had listed', {});
    const answer = async (/** @type {boolean} */ accept) => {
      const done = await call('cooperative/answer', { id, accept, drop_retired: Boolean(drop && drop.querySelector('input')?.checked) });
      await changed();
      if (done.suspension) await dialog({ title: 'Suspension', body: describeSuspension(done.suspension) });
      else toast(done.text);
    };
    return reviewCard(titles[kind], [h('p', named(text)), drop], button(accepts[kind] ? 'Decline' : 'Dismiss', () => answer(false)), accepts[kind] && primary(accepts[kind], () => answer(true)));
  },
});

pages.set('sees', (page, signal, who) => {
  /** @param {{person: string, name: string, scopes: {scope: string, path: string, level: keyof typeof levels, why: string}[], unsure: string[]}} sight */
  const draw = ({ person, name, scopes, unsure }) => fill(page,
    h('header.heading', h('h1', 'What ', named(name || person.slice(0, 12)), ' can see')),
    scopes.length > 0
      ? h('ul.rows', scopes.map((s) => h('li.row', h('span.what', h('strong', link(scopeHref(s.scope, 'access'), named(s.path))), h('small', named(s.why))), h('span.level', levels[s.level]))))
      : empty('Nothing that you are shown'),
    unsure.map((text) => banner('note', ['They may see more in ', named(text), '.'])),
    h('p.muted', 'Spaces that you are not in were not looked at.'));
  live({ signal, when: aboutAccess, gap: 1000, load: () => call('sees', { who }), draw, failed: (/** @type {Error} */ error) => fill(page, banner('bad', explain(error))) });
});
