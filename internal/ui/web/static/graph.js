// Draws the delegation graph as nested lists, which a screen reader follows and a phone has room for.
import { avatar, h, icon, named } from './dom.js';
import { isMe } from './store.js';
import { paged } from './ui.js';
import { audience, capital, grantSentence, levels, personName, place } from './words.js';

/** A grant and those that it was issued through, from the owner's down. */
function chain(grant, grants) {
  const found = [];
  for (let g = grant; g; g = grants.get(g.via)) found.push(g);
  return found.reverse();
}

/** Why a person has access, in sentences. */
export function reasons(access, grants, names) {
  if (access.owner) return 'Owns the space, and can read every group in it.';
  return access.grants.map((id) => grantSentence(grants.get(id), names)).join(' ');
}

/** Builds the trees under the owners, past and present: each grant that opens the scope, below the grants that it came through. */
function forest(graph, grants, people, former) {
  const roots = new Map(graph.owners.map((person) => [person, { person, note: 'Owner', children: [] }]));
  const rootOf = (person) => roots.get(person) ?? roots.set(person, { person, ended: true, note: 'Former owner', children: [] }).get(person);
  const nodes = new Map();
  const add = (grant) => {
    let parent;
    for (const step of chain(grant, grants)) {
      const renewal = grants.get(step.renewed_by);
      const g = renewal && renewal.issuer === step.issuer && renewal.via === step.via ? renewal : step;
      if (!nodes.has(g.grant)) {
        const role = levels[g.level] + (g.scope === graph.scope ? '' : ` of ${place(g.scope)}`) + (g.can_share ? ' and invite' : '');
        nodes.set(g.grant, { key: g.grant, person: g.person, grant: g, ended: !g.live, note: g.live ? role : 'This route ended', children: [] });
        (parent ?? rootOf(g.issuer)).children.push(nodes.get(g.grant));
      }
      parent = nodes.get(g.grant);
    }
    return parent;
  };
  const readers = new Set(people.map((a) => a.person));
  const above = new Set();
  for (let s = graph.scope; s; s = graph.scopes.find((other) => other.scope === s)?.parent) above.add(s);
  const own = graph.scopes.find((s) => s.scope === graph.scope);
  const team = own?.for_guest && own.parent; // its readers read a guest's edits
  for (const g of graph.grants) {
    const opens = g.level !== 'hold' && (g.scope === graph.scope || g.scope === team || (g.level === 'admin' && above.has(g.scope)));
    if (opens && (g.live ? g.group || readers.has(g.person) : former)) add(g);
  }
  for (const a of people) {
    const through = a.grants?.map((id) => grants.get(id)).find((g) => g.group && g.scope === graph.scope);
    if (through) add(through).children.push({ key: through.grant + a.person, person: a.person, note: levels[a.level], children: [] });
  }
  return [...roots.values()];
}

export function drawGraph(graph, grants, people, view, trace) {
  const leadsTo = (node) => (node.traced = node.children.map(leadsTo).includes(true) || (node.person === view.person && !node.ended));
  const draw = (node) => {
    const key = node.key ?? node.person;
    const name = node.person ? personName(graph.names, node.person) : capital(audience(node.grant));
    const label = [
      node.person ? avatar(name, node.person) : h('span.avatar', icon('people')),
      h('span.what', h('strong', named(name), isMe(node.person) && ' (you)'), h('small', node.note)),
    ];
    const style = '.node' + (node.ended ? '.ended' : '');
    if (!view.paging.has(key)) view.paging.set(key, {});
    return h('li' + (node.traced ? '.traced' : ''),
      node.person ? h('button' + style, { 'data-key': key, 'aria-pressed': String(node.person === view.person), onclick: () => trace(node.person) }, label) : h('span' + style, label),
      node.children.length > 0 && paged(h('ul', { 'aria-label': `Let in through ${name}` }), node.children, draw, view.paging.get(key), 12));
  };
  const roots = forest(graph, grants, people, view.former);
  roots.forEach(leadsTo);
  return h('.graph', h('ul', roots.map(draw)));
}
