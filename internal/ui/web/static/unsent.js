// @ts-check
// Gives someone who was removed the work that they could no longer send.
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
      title: 'Discard your work?', body: h('p', 'This computer has the only copy.'), action: 'Discard', danger: true, submit: () => call('unsaved/discard', { name }),
    });
    return reviewCard(['Your work on ', named(name.slice(name.indexOf('/') + 1)), ' was not sent'],
      h('p', `You lost access before it reached anyone else. It is kept on this computer (${size(bytes)}).`),
      button('Discard', discard), primary('Download', async () => save(await downloadAddress('unsaved/download', { name }), baseName(name))));
  },
});
