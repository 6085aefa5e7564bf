// @ts-check
// The inbox's cards for the user's own work that has reached nobody.
import { call, downloadAddress } from './api.js';
import { h, link, named } from './dom.js';
import { save } from './files.js';
import { reviewKinds } from './registry.js';
import { store } from './store.js';
import { button, dialog, primary, reviewCard } from './ui.js';
import { unfinished } from './unfinished.js';
import { baseName, capital, docHref, place, scopeHref, size, thisDevice } from './words.js';

reviewKinds.push({
  pick: () => unfinished().filter((one) => !one.text.isConnected),
  card(/** @type {import('./unfinished.js').Unfinished} */ one) {
    const { scope, resource, thread = '' } = one.place;
    return reviewCard([`You have not sent a ${resource ? 'comment' : 'message'} in `, named(place(scope))],
      h('', h('blockquote', named(one.words)), h('p', 'It is only in this tab.')),
      button('Discard', () => one.discard()), link(resource ? docHref({ scope, resource }, '', thread) : scopeHref(scope, 'conversation'), 'Open', '.button.primary'));
  },
});

// What someone who was removed had not yet saved. Their peer hands it over for review, but is told nothing of the outcome.
reviewKinds.push({
  pick: () => store.unsaved,
  card(/** @type {{name: string, size: number}} */ { name, size: bytes }) {
    const discard = () => dialog({
      title: 'Discard your work?', body: h('p', 'Unless the team has accepted it, this may be the only copy.'), action: 'Discard', danger: true, submit: () => call('unsaved/discard', { name }),
    });
    return reviewCard(['Your work on ', named(name.slice(name.indexOf('/') + 1)), ' was not saved in time'],
      h('p', `You lost access first. ${capital(thisDevice)} offers it to the team, who can accept or decline it. You are not told which, so ask them. A copy is kept here (${size(bytes)}).`),
      button('Discard', discard), primary('Download', async () => save(await downloadAddress('unsaved/download', { name }), baseName(name))));
  },
});
