// @ts-check
// What a source and a reporter have sent each other, in order, and the way to add to it.
import { call, upload } from './api.js';
import { withConsent } from './consent.js';
import { banner, fill, h, icon, named } from './dom.js';
import { aboutScope, live } from './store.js';
import { button, onSubmit, report } from './ui.js';
import { unfinishedAt } from './unfinished.js';
import { explain, size, when } from './words.js';

/** @typedef {{scope: string, resource: string, version: string, path: string, size: number, written?: string, state: string, mine: boolean, text?: string}} Remark */

const pageSize = 100;

/**
 * Returns the way to load it again.
 * @param {HTMLElement} el
 * @param {AbortSignal} signal
 * @param {{ scope: string, other: string, sendFiles: (files: File[]) => Promise<unknown>, download: (file: Remark) => unknown }} side
 */
export function conversation(el, signal, { scope, other, sendFiles, download }) {
  const [log, problem] = [h('ol.conversation', { 'aria-label': 'Conversation' }), h('', { role: 'alert' })];
  const message = unfinishedAt({ scope });
  const text = Object.assign(message.text, { rows: 3, ariaLabel: 'Message', placeholder: 'Write a message' });
  const picker = h('input', { type: 'file', multiple: true, hidden: true, onchange: sendPicked });
  const form = h('form.compose', { autocomplete: 'off' }, h('.field', text), problem, h('.actions', picker, button('Send files', () => picker.click(), { drawing: 'up' }), h('button.primary', 'Send')));
  let limit = pageSize;

  async function sendPicked() {
    const files = [...picker.files];
    picker.value = '';
    await sendFiles(files).catch(report);
    reload();
  }

  function showEarlier() {
    limit += pageSize;
    reload();
  }

  onSubmit(form, problem, async () => {
    const sent = text.value;
    if (!sent.trim()) throw new Error('the message is empty');
    // The time is in UTC, so the name does not give away where its author is.
    const path = `messages/${new Date().toISOString().replaceAll(':', '.')}.txt`;
    if (!(await withConsent((consent) => upload({ scope, path, ...consent }, sent)))) return;
    message.sent(sent);
    reload();
  });

  /** @param {Remark} r */
  const row = (r) => h('li' + (r.mine ? '.mine' : ''),
    r.text
      ? [!r.path.startsWith('messages/') && h('strong', named(r.path)), h('p', { dir: 'auto' }, r.text)]
      : button([icon('file'), named(r.path), h('small', size(r.size))], () => download(r), { style: '.plain' }),
    h('small', [r.mine ? 'You' : other, when(r.written)].filter(Boolean).join(' · '), r.mine && (['saved', 'replicated'].includes(r.state) ? ' · Sent' : h('span.tag.warn', 'Not sent yet'))));

  fill(el, log, form);
  const reload = live({
    signal,
    when: aboutScope(scope),
    gap: 200,
    load: () => call('conversation', { scope, limit }),
    failed: (/** @type {Error} */ error) => fill(log, h('li.wide', banner('bad', explain(error)))),
    draw: (/** @type {{remarks: Remark[], earlier: number}} */ { remarks, earlier }) => fill(log,
      earlier > 0 && h('li.wide', button('Show earlier', showEarlier)),
      remarks.length ? remarks.map(row) : h('li.wide.muted', 'Nothing has been sent yet.')),
  });
  return reload;
}

/**
 * @param {string} code
 * @param {string} other
 */
export const safetyCode = (code, other) => [
  h('p.safety', code),
  h('p', `Read it to each other in person or on a call. If ${other} sees other digits, someone else has used the link: send nothing more.`),
];
