// @ts-check
// Gives someone who was removed the work that was not yet saved. Their peer hands it over for review, but is told nothing of the outcome.
import { call, downloadAddress } from './api.js';
import { h, named } from './dom.js';
import { save } from './files.js';
import { reviewKinds } from './registry.js';
import { store } from './store.js';
import { button, dialog, primary, reviewCard } from './ui.js';
import { baseName, size } from './words.js';

reviewKinds.push({
  pick: () => store.unsaved,
  card(/** @type {{name: string, size: number}} */ { name, size: bytes }) {
    const discard = () => dialog({
      title: 'Discard your work?', body: h('p', 'Unless the team has accepted it, this may be the only copy.'), action: 'Discard', danger: true, submit: () => call('unsaved/discard', { name }),
    });
    return reviewCard(['Your work on ', named(name.slice(name.indexOf('/') + 1)), ' was not saved in time'],
      h('p', `You lost access first. This computer offers it to the team, who can accept or decline it. You are not told which, so ask them. A copy is kept here (${size(bytes)}).`),
      button('Discard', discard), primary('Download', async () => save(await downloadAddress('unsaved/download', { name }), baseName(name))));
  },
});
