// @ts-check
// The frame of the pages that come before the app: one card, with no sidebar.
import { fill, h } from './dom.js';
import { button, field, input, onSubmit, toasts } from './ui.js';
import { thisDevice } from './words.js';

/** @typedef {Record<string, string>} Values */

/** @param {unknown[]} content */
export function showAlone(...content) {
  fill(document.body, h('main.alone', { tabindex: -1 }, h('', h('p.brand', h('img', { src: '/icon.svg', alt: '' }), 'Harborline'), content)), toasts);
  /** @type {HTMLElement | null} */ (document.querySelector('.alone :is(input:not([readonly]), textarea)') ?? document.querySelector('main'))?.focus({ preventScroll: true });
}

/**
 * Shows a form as the whole page. If submit throws, the form says why.
 * @param {{ title: string, body: unknown, action: string, submit: (values: Values) => unknown, back?: () => unknown, below?: unknown }} options
 */
export function step({ title, body, action, submit, back, below }) {
  const problem = h('', { role: 'alert' });
  const form = h('form.card', { autocomplete: 'off' }, h('h1', title), body, problem, h('.actions', back && button('Back', back), h('button.primary', action)));
  onSubmit(form, problem, submit);
  showAlone(form, below);
}

/** @param {string} label */
export const passphraseFields = (label = 'Passphrase (optional)') => [
  field(label, input('passphrase', { type: 'password', required: false, autocomplete: 'new-password' }),
    `It encrypts all that Harborline keeps on ${thisDevice}, and is asked for at each start. Use several words, and do not let the browser save it.`),
  field('The passphrase again', input('again', { type: 'password', required: false, autocomplete: 'new-password' })),
];

/** @param {Values} values */
export function passphraseOf({ passphrase, again }) {
  if (passphrase !== again) throw new Error('the two passphrases differ');
  if (passphrase && !passphrase.trim()) throw new Error('the passphrase has only spaces');
  return passphrase;
}
