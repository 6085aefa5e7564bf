// @ts-check
// Copying a folder or the results of a search.
import { call } from './api.js';
import { withConsent } from './consent.js';
import { h } from './dom.js';
import { placeField } from './files.js';
import { dialog, field, input, toast } from './ui.js';
import { count, place } from './words.js';

/**
 * @param {string} title
 * @param {{ scope?: string, path?: string, query?: string }} from
 * @param {string} name the folder that is proposed
 */
export const copyDialog = (title, from, name) => dialog({
  title,
  action: 'Copy',
  body: [
    from.query && h('p', 'This copies every page of results. A message is copied without the rest of its mailbox, and an archive whole.'),
    field('Into the folder', input('path', { value: name })),
    placeField(from.scope, 'The copies have no history or comments, and stay if the originals are erased.'),
  ],
  submit: async ({ scope, path }) => {
    const copied = await withConsent((consent, base) => call('tree/copy', { from, to: { scope, path }, base, ...consent }));
    if (copied) toast(`Copied ${count(copied.documents.length, 'document')} to ${place(scope)}.`);
    if (copied?.left_out.length) toast(`Left out ${count(copied.left_out.length, 'document')} that someone had removed there. Copy into another folder to include them.`);
    return Boolean(copied);
  },
});
