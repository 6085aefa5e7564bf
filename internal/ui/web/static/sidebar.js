// Search, the main pages, and the tree of spaces and groups.
import { isConfined, isRetired } from './devices.js';
import { avatar, fill, h, icon, link, named } from './dom.js';
import { waiting } from './review.js';
import { searchBox } from './search.js';
import { joinSpace, newSpace } from './spaces.js';
import { fromStore, lineage, may, readable, statusOf, store } from './store.js';
import { button } from './ui.js';
import { scopeHref, scopeName, syncWords } from './words.js';

export const syncDot = (state) => h('span.dot.' + state.replace(' ', '-'), { role: 'img', 'aria-label': syncWords[state], title: syncWords[state] });

export function sidebar() {
  const links = h('nav', { 'aria-label': 'Main' });
  const mark = () => {
    const here = location.hash.replace(/^#\/(in|doc)\/(\w+).*/, '#/in/$2').replace(/^(#\/settings).*/, '$1').replace(store.me.community ? '#/teams' : /#\/(teams|network)/, '#/members') || '#/';
    for (const a of links.querySelectorAll('a')) a.ariaCurrent = a.getAttribute('href') === here ? 'page' : null;
  };
  addEventListener('hashchange', mark);
  fromStore(undefined, () => [store.scopes, store.spaces.map((s) => s.state), waiting(), isRetired()], () => {
    fill(
      links,
      link('#/', [icon('home'), 'Recent']),
      link('#/review', [icon('inbox'), 'Inbox', waiting() > 0 && h('span.badge', String(waiting()))]),
      link('#/people', [icon('people'), 'Contacts']),
      !isConfined() && link('#/members', [icon('people'), 'Members']),
      store.me.community && [link('#/hosted', [icon('folder'), 'Hosted spaces']), link('#/network', [icon('globe'), 'Network'])],
      link('#/published', [icon('globe'), 'Published']),
      link('#/settings', [icon('settings'), 'Settings']),
      h('h2', 'Spaces'),
      tree(),
      !isConfined() && !isRetired() && button('New space', newSpace, { style: '.plain', drawing: 'plus' }),
      !isConfined() && !isRetired() && button('Join with a link', () => joinSpace(), { style: '.plain', drawing: 'down' }),
    );
    mark();
  });
  const me = link('#/people', [], '.me');
  fromStore(undefined, () => store.me.name || 'You', (name) => fill(me, avatar(name, store.me.person), named(name)));
  return h('aside.sidebar', link('#/', [h('img', { src: '/icon.svg', alt: '' }), 'Harborline'], '.brand'), searchBox(), links, me);
}

/** The scopes that the user can open, under the ancestors that lead to them. */
function tree() {
  const shown = [...new Set(readable().flatMap(lineage))];
  const branch = (parent) => {
    const children = shown.filter((s) => s.parent === parent);
    return children.length > 0 && h('ul', children.map((s) => {
      const label = [parent && icon('lock'), named(scopeName(s)), !parent && syncDot(statusOf(s.space)?.state ?? 'offline')];
      return h('li', may('read', s.scope) ? link(scopeHref(s.scope), label) : h('span.closed', label), branch(s.scope));
    }));
  };
  return branch(undefined);
}
