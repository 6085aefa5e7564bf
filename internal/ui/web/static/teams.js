// @ts-check
// Teams: their people, and letting them into a space or group.
import { call } from './api.js';
import { changeDialog } from './confirmation.js';
import { avatar, banner, empty, fill, h, link, named } from './dom.js';
import { memberTabs } from './members.js';
import { pages } from './registry.js';
import { peopleToPick } from './share.js';
import { aboutAccess, changed, isMe, live, may, store } from './store.js';
import { button, checkbox, copyBox, dialog, field, input, paged, pasteBox, primary, select } from './ui.js';
import { explain, levels, list, place, scopeHref } from './words.js';

/**
 * @typedef {{person: string, name: string, lead: boolean}} Person
 * @typedef {{team: string, space: string, name: string, lead: boolean, card: string, members: Person[], scopes: {scope: string, path: string, level: keyof typeof levels}[]}} Team
 * @typedef {{name: string, own: boolean, people: Person[], kept_out: Person[], digest: string}} Change
 */

/** People choose their own names, so each has the start of their key. */
const people = (/** @type {Person[]} */ some) => named(list(some.map((p) => `${p.name || 'Unnamed'} (${p.person.slice(0, 12)})`)) || 'nobody');

const byCard = 'card';

/**
 * A list that has nothing chosen in advance, and needs a choice. Only where it has nothing but the card is that chosen.
 * @param {string} name
 * @param {string} prompt
 * @param {string[][]} choices
 */
const choose = (name, prompt, choices) => Object.assign(select(name, choices.length > 1 ? [['', prompt], ...choices] : choices), { required: true });

pages.set('teams', (page, signal) => {
  const body = h('');
  /** @type {Map<string, object>} */
  const paging = new Map();
  fill(page, h('header.heading', h('h1', 'Teams'), h('.actions', primary('New team', newTeam, { drawing: 'plus' }))), memberTabs('teams'), body);
  const draw = (/** @type {Team[]} */ teams) => fill(body, teams.length > 0
    ? teams.map((team) => teamCard(team, paging.get(team.team) ?? paging.set(team.team, {}).get(team.team)))
    : empty('You are in no team', 'A space lets a team in once. Whoever then joins or leaves the team does so in all its spaces.'));
  live({ signal, when: aboutAccess, gap: 500, load: () => call('teams'), draw, failed: (/** @type {Error} */ error) => fill(body, banner('bad', explain(error))) });
});

const newTeam = () => dialog({
  title: 'New team',
  action: 'Create team',
  body: field('Name', input('name'), 'You will be its lead. It is also a space of its own, which its people can write in.'),
  submit: (form) => call('teams/create', form),
});

/**
 * @param {Team} team
 * @param {object | undefined} paging
 */
function teamCard(team, paging) {
  const row = (/** @type {Person} */ { person, name, lead }) => {
    const shown = name || person.slice(0, 12);
    const change = (/** @type {string} */ action, /** @type {string} */ text, /** @type {string} */ operation, /** @type {boolean} */ toLead) => button(action, () => changeDialog({
      title: [action, ': ', named(shown)], action, danger: !toLead, body: h('p', text), submit: () => call(operation, { team: team.space, who: person, lead: toLead }),
    }), { 'aria-label': `${action}: ${shown}, in ${team.name}` });
    return h('li.row', avatar(shown, person), h('span.what', h('strong', named(shown), isMe(person) && h('span.tag', 'You'), lead && h('span.tag', 'Lead'))),
      h('.actions',
        team.lead && !lead && change('Make lead', 'They can then let anyone into the team and its spaces.', 'teams/add', true),
        team.lead && lead && !isMe(person) && change('End as lead', 'They stay in the team, and so do the people whom they added.', 'teams/add', false),
        (team.lead || isMe(person)) && change('Remove', 'They lose what the team gives them in all its spaces. The people whom they added stay.', 'teams/remove', false)));
  };
  const showCard = () => dialog({ title: 'The team’s card', body: [h('p', 'For a week, an admin who is not in the team can let it in with this. It names the team and its leads, and opens nothing.'), copyBox('Card', team.card)] });
  return h('section.card',
    h('.toolbar', h('h2', named(team.name)), team.lead && h('.actions', team.card && button('Card', showCard, { 'aria-label': `Card of ${team.name}` }), button('Add a person', () => addPerson(team), { 'aria-label': `Add a person to ${team.name}` }))),
    team.scopes.length > 0 ? h('ul', team.scopes.map((s) => h('li', `${levels[s.level]} in `, link(scopeHref(s.scope, 'access'), named(s.path))))) : h('p.muted', 'An admin lets it into a space under “Who can see this”.'),
    paged(h('ul.rows.people'), team.members, row, paging));
}

/** @param {Team} team */
async function addPerson(team) {
  const choices = (await peopleToPick(team.space)).filter(([person]) => !team.members.some((m) => m.person === person));
  const who = /** @type {HTMLSelectElement} */ (choose('who', 'Choose a person', [...choices, [byCard, 'Someone else, by their card']]));
  const card = h('');
  (who.onchange = () => fill(card, who.value === byCard && field('Their card', pasteBox('card'), 'Make sure that it really came from them.')))();
  await changeDialog({
    title: ['Add a person to ', named(team.name)],
    action: 'Add',
    body: [field('Person', who), card, checkbox('Make them a lead', { name: 'lead' })],
    submit: (form) => call('teams/add', { team: team.space, who: form.who === byCard ? form.card : form.who, lead: Boolean(form.lead) }),
  });
}

/**
 * Lets a team into a scope, after showing its leads unless it is the user's own.
 * @param {string} scope
 */
export async function addTeam(scope) {
  /** @type {Team[]} */
  const teams = (await call('teams')).filter((/** @type {Team} */ team) => team.space !== scope);
  const which = /** @type {HTMLSelectElement} */ (choose('team', 'Choose a team', [...teams.map((team) => [team.space, team.name]), [byCard, 'Another team, by its card']]));
  const card = h('');
  (which.onchange = () => fill(card, which.value === byCard && field('The team’s card', pasteBox('card'), 'One of its leads finds it under Teams. Make sure that it really came from them.')))();
  const asked = await changeDialog({
    title: 'Add a team',
    action: 'Add',
    body: [field('Team', which), card, field('Access', select('level', /** @type {const} */ (['read', 'comment', 'write']).map((l) => [l, levels[l]]), 'write'), 'This includes whoever joins the team later.')],
    async submit(form) {
      const request = { team: form.team === byCard ? form.card : form.team, scope, level: form.level };
      /** @type {Change} */
      const shown = await call('teams/grant', { ...request, dry_run: true });
      const grant = () => call('teams/grant', { ...request, expect: shown.digest });
      return shown.own && shown.kept_out.length === 0 ? grant() : { shown, grant };
    },
  });
  if (!asked?.shown) return;
  await changeDialog({
    title: ['Add the team ', named(asked.shown.name), '?'],
    action: 'Add',
    body: [h('p', 'Its leads can let anyone into ', named(place(scope)), ' with it. They are ', people(asked.shown.people), '.'),
      asked.shown.kept_out.length > 0 && banner('note', ['These were removed here or given less, and get nothing by the team until an admin lets them in by name: ', people(asked.shown.kept_out), '.'])],
    submit: asked.grant,
  });
}

/**
 * A row for each team that has a live grant on the scope of a graph.
 * @param {{scope: string, names: Record<string, string>, grants: {live: boolean, team?: string, can_share?: boolean, scope: string, level: keyof typeof levels}[]}} graph
 */
export function teamRows({ scope, names, grants }) {
  // A team comes into another space by a lead's grant, which in its own space is an admin's.
  const isOwn = (/** @type {string} */ team) => !grants.some((g) => g.team === team && g.can_share && g.level !== 'admin');
  const teams = new Map(grants.filter((g) => g.live && g.team && g.scope === scope && !isOwn(g.team)).map((g) => [g.team ?? '', g.level]));
  return teams.size > 0 && h('ul.rows.people', [...teams].map(([team, level]) => {
    const name = names[team] || team.slice(0, 12);
    const remove = async () => {
      /** @type {Change} */
      const shown = await call('teams/revoke', { team, scope, dry_run: true });
      await changeDialog({
        title: ['Remove the team ', named(name), '?'], action: 'Remove', danger: true,
        body: h('p', 'These would lose access: ', people(shown.people), '.'),
        submit: () => call('teams/revoke', { team, scope, expect: shown.digest }),
      });
    };
    return h('li.row', avatar('∗', team), h('span.what', h('strong', 'The team ', named(name)), h('small', 'This includes whoever its leads add later.')),
      h('span.level', levels[level]), h('span.end', may('admin', scope) && button('Remove', remove, { 'aria-label': `Remove the team ${name}` })));
  }));
}

/**
 * Says whether suspensions reach a space, and lets an owner change that.
 * @param {HTMLElement} el
 * @param {AbortSignal} signal
 * @param {string} space
 */
export function followingView(el, signal, space) {
  const load = async () => ({ ...await call('follow-list', { space }), member: Boolean(store.cooperative?.name) && !store.source_spaces.includes(space) });
  const draw = (/** @type {{list: string, own: boolean, member: boolean}} */ { list: followed, own, member }) => fill(el, (followed || member) && h('section.card',
    h('p', followed ? `This space follows ${own ? 'your' : 'a'} list of members. Its keepers read nothing here, and can suspend anyone but an owner.` : 'This space follows no list of members, so a suspension does not reach it.'),
    may('admin', space) && button(followed ? 'Stop following the list' : 'Follow the list', () => call('follow-list', { space, follow: !followed }).then(changed))));
  live({ signal, when: aboutAccess, gap: 1000, load, draw, failed: () => fill(el) });
}
