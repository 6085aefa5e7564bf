// "Who can see this, and why": the people, and the graph of who let whom in.
import { call } from './api.js';
import { avatar, banner, empty, fill, h, link, named } from './dom.js';
import { drawGraph, reasons } from './graph.js';
import { hostsView } from './hosts.js';
import { invitationList } from './invite.js';
import { lateCutCard } from './late.js';
import { remove } from './remove.js';
import { share } from './share.js';
import { aboutAccess, atLeast, fromStore, isMe, live, may, scopeOf, statusOf, store } from './store.js';
import { addTeam, followingView, teamRows } from './teams.js';
import { button, checkbox, paged } from './ui.js';
import { audience, capital, count, explain, lasting, levels, personName, place, scopeHref, when } from './words.js';

export function accessView(el, signal, scope) {
  const { space } = scopeOf(scope);
  if (scopeOf(scope).public) return fill(el, empty('Anyone can read this', 'What is published is public. Only the space’s admins can change it.'));
  const [cuts, body, invitations, following, hosts] = [h(''), h(''), h(''), h(''), h('')];
  const [paging, guestPaging] = [{}, {}];
  const view = { former: false, person: null, paging: new Map() };
  fill(el, cuts, body, invitations, following, hosts);
  if (scope === space) followingView(following, signal, space);
  let owner = false;
  const redrawHosts = hostsView(hosts, signal, space, () => owner && scope === space);
  fromStore(signal, () => store.late_cuts.filter((cut) => cut.space === space), (late) => fill(cuts, late.map(lateCutCard)));
  invitationList(invitations, signal, (invitation) => !invitation.received && invitation.scope === scopeOf(scope)?.path && ['open', 'waiting'].includes(invitation.state));

  function draw(graph) {
    owner = graph.owners.some(isMe);
    redrawHosts();
    const grants = new Map(graph.grants.map((g) => [g.grant, g]));
    const people = graph.access.filter((a) => atLeast(a.level, 'read') && !a.closed);
    const unlisted = graph.access.filter((a) => a.closed).map((a) => (a.guest ? ` and ${a.name}` : ' and a closed group')).join('');
    const toGroups = graph.grants.filter((g) => g.live && g.group && g.scope === scope);
    const hasInvited = new Set(graph.grants.filter((g) => isMe(g.issuer)).map((g) => g.grant));
    const removable = (grant) => may('admin', scope) || (grant && (hasInvited.has(grant.grant) || removable(grants.get(grant.via))));
    const trace = (person) => {
      view.person = view.person === person ? null : person;
      draw(graph);
    };

    const personRow = (a) => {
      const name = personName(graph.names, a.person);
      const mine = isMe(a.person);
      return h('li.row' + (view.person === a.person ? '.traced' : ''), avatar(name, a.person),
        h('span.what', h('strong', named(name), mine && h('span.tag', 'You')), h('small', reasons(a, grants, graph.names))),
        h('span.level', a.owner ? 'Owner' : levels[a.level]),
        h('span.end', !a.owner && (mine || (a.grants ?? []).some((id) => removable(grants.get(id)))) && button(mine ? 'Leave' : 'Remove',
          () => remove(scope, { who: a.person }, mine ? 'yourself' : name), { 'aria-label': mine ? 'Leave' : `Remove ${name}` })));
    };
    const groupRow = (g) => h('li.row', avatar('∗', g.group), h('span.what', h('strong', named(capital(audience(g)))), h('small', g.group === 'closed' ? 'Only its members and admins see who is in it.' : 'This includes whoever joins it later.', g.until && ` Their access lasts${lasting(g.until)}.`)),
      h('span.level', levels[g.level]),
      h('span.end', removable(g) && button('Remove', () => remove(scope, { grant: g.grant }, audience(g)), { 'aria-label': `Remove ${audience(g)}` })));
    /** When the last of the grants ends that give a person their level in a group. */
    const endOfHolding = (person, held) => {
      const ends = graph.grants.filter((g) => g.live && !g.renewed_by && g.person === person && g.scope === held.scope && g.level === held.level).map((g) => g.until);
      return ends.every(Boolean) ? ends.toSorted((a, b) => Date.parse(a) - Date.parse(b)).at(-1) : undefined;
    };
    const guestRow = (a) => {
      const name = personName(graph.names, a.person);
      return h('li.row', avatar(name, a.person),
        h('span.what', h('strong', named(name)), a.groups.map((held) => h('small', `${levels[held.level]} in `, link(scopeHref(held.scope, 'access'), named(place(held.scope))), lasting(endOfHolding(a.person, held))))),
        h('span.end', may('admin', scope) && button('Remove', () => remove(scope, { who: a.person }, name), { 'aria-label': `Remove ${name}` })));
    };

    fill(body,
      !graph.freshness.current && banner('note', `${graph.freshness.as_of ? `This list is as of ${when(graph.freshness.as_of)}` : 'This list may be out of date'}: ${graph.freshness.reason}.`),
      h('section.card',
        h('.toolbar', h('', h('h2', 'Who can see this, and why'), h('p.muted', 'Each line runs from someone to the people they let in. Pick a person to trace their access.')),
          graph.grants.some((g) => !g.live && g.scope === scope) && checkbox('Show routes that ended', {
            checked: view.former, 'data-key': 'former', onchange: (e) => draw(graph, (view.former = e.target.checked)),
          })),
        drawGraph(graph, grants, people, view, trace)),
      h('.toolbar', h('h2', `${count(people.length, 'person', 'people')}${unlisted} can read everything in `, named(place(scope))), h('.actions',
        may('admin', scope) && !scopeOf(scope).for_guest && !store.source_spaces.includes(space) && button('Add a team', () => addTeam(scope)),
        button('Add people', () => share(scopeOf(scope)), { drawing: 'plus' }))),
      teamRows(graph),
      scopeOf(scope).for_guest && h('p.muted', 'The team may have given the document to other guests. They would read it too, and are not listed here.'),
      paged(h('ul.rows.people'), [...toGroups, ...people], (entry) => (entry.group ? groupRow(entry) : personRow(entry)), paging),
      graph.in_groups.length > 0 && [
        h('h2.section', `${count(graph.in_groups.length, 'person is', 'people are')} only in groups inside it`),
        paged(h('ul.rows.people.guests'), graph.in_groups, guestRow, guestPaging),
      ]);
  }

  let current = true;
  // When it was last current keeps changing, and matters only once it is not.
  const load = async () => {
    const graph = await call('graph', { scope });
    current = graph.freshness.current;
    return current ? { ...graph, freshness: { current: true } } : graph;
  };
  // The list's freshness changes with no event, so it is asked again while it and the space's state disagree.
  const due = (event) => aboutAccess(event) || (event.kind === 'overview' && current !== (statusOf(space)?.state === 'in sync'));
  live({ signal, when: due, gap: 300, load, draw: (graph) => draw(graph), failed: (error) => fill(body, banner('bad', explain(error))) });
}
