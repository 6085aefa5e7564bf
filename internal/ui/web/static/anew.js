// @ts-check
// The steps to start again on a device that is retired, or whose passphrase is forgotten.
import { call } from './api.js';
import { h } from './dom.js';
import { onPhone } from './platform.js';
import { stop } from './startup.js';
import { button } from './ui.js';

export function startAgain() {
  if (onPhone) return h('p', 'To use this phone again, clear this site’s data in the browser’s settings, and link it from your computer. What it has not sent is lost.');
  const folder = h('span.code', 'that Harborline keeps its files in');
  call('stage').then(({ home }) => home && folder.replaceChildren(home), () => {}); // the shell reports an outage
  return h('.start-again', h('p', 'To use this computer again:'),
    h('ol',
      h('li', 'Note these steps, and stop Harborline.'),
      h('li', 'Give another name to the folder ', folder, '. Work that was never sent stays in it.'),
      h('li', 'Start Harborline. Choose “I use it on another computer”, or “I lost my computer” with your recovery code.')),
    button('Stop Harborline', stop));
}
