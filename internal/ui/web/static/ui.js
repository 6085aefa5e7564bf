// Buttons, dialogs, fields and passing messages.
import { banner, fill, h, icon } from './dom.js';
import { noteFocus } from './focus.js';
import { changed, listen, may, readable } from './store.js';
import { explain, scopeName } from './words.js';

export const toasts = h('.toasts', { role: 'status' });

/** Shows a message for a while, or with `stay` until the caller removes it. */
export function toast(content, { stay = false, bad = false } = {}) {
  const el = h('.toast' + (bad ? '.bad' : ''), content);
  toasts.append(el);
  if (!stay) setTimeout(() => el.remove(), bad ? 12000 : 6000);
  return el;
}

export const report = (error) => toast(explain(error), { bad: true });

/** @type {HTMLElement | undefined} */
let lastClicked;

/**
 * A button whose action runs once at a time, and whose failure is shown.
 * @type {(label: unknown, action: () => unknown, more?: { style?: string, drawing?: string, [attribute: string]: unknown }) => HTMLButtonElement}
 */
export function button(label, action, { style = '', drawing, ...attributes } = {}) {
  const el = h('button' + style, { type: 'button', ...attributes }, drawing && icon(drawing), label);
  el.onclick = async (/** @type {MouseEvent} */ { detail: clicks }) => {
    // The first half of a double click may have made another button slide under the pointer.
    if (el.ariaBusy === 'true' || (clicks > 1 && el !== lastClicked)) return;
    lastClicked = el;
    el.ariaBusy = 'true';
    try {
      await action();
    } catch (error) {
      report(error);
    }
    el.ariaBusy = 'false';
  };
  return el;
}

export const primary = (label, action, more) => button(label, action, { style: '.primary', ...more });

/** Runs submit with a form's values, once at a time, and shows its failure in problem. */
export function onSubmit(form, problem, submit) {
  form.onsubmit = async (event) => {
    event.preventDefault();
    if (form.ariaBusy === 'true') return;
    form.ariaBusy = 'true';
    fill(problem);
    try {
      await submit(Object.fromEntries(new FormData(form)));
    } catch (error) {
      if (form.checkVisibility()) fill(problem, banner('bad', explain(error)));
      else if (error.name !== 'AbortError') report(error);
    }
    form.ariaBusy = 'false';
  };
}

/**
 * Opens a modal form. `submit` gets its values: if it throws the form shows why, and
 * if it returns false the form stays open. Resolves to its result, or to nothing if it is cancelled or `until` ends.
 * `cancelled` is called only if the user chooses Cancel.
 * @type {(options: {
 *   title: unknown, body?: unknown, action?: string | false, danger?: boolean, until?: AbortSignal, cancelled?: () => void,
 *   submit?: (values: Record<string, any>, closed: AbortSignal) => unknown,
 *   opened?: (parts: { form: HTMLFormElement, confirm: HTMLButtonElement, closed: AbortSignal }) => void,
 * }) => Promise<any>}
 */
export function dialog({ title, body, action, danger, until, cancelled, submit = () => true, opened }) {
  const id = 'dialog-title-' + document.querySelectorAll('dialog').length; // one can open over another
  const problem = h('', { role: 'alert' });
  const confirm = action && h(danger ? 'button.danger' : 'button.primary', action);
  const cancel = h('button', { type: 'button', onclick: () => (cancelled?.(), el.close()) }, action ? 'Cancel' : 'Done');
  const form = h('form', { autocomplete: 'off' }, h('h2', { id }, title), body, problem, h('.actions', cancel, confirm));
  const el = h('dialog', { 'aria-labelledby': id }, form);
  const closed = new AbortController();
  let result;
  onSubmit(form, problem, async (values) => {
    try {
      result = (await submit(values, closed.signal)) ?? true;
      if (result) await changed().then(() => el.close());
    } finally {
      if (until?.aborted) el.close(); // which may be the action's own doing
    }
  });
  const [refocus, openedAt] = [noteFocus(), location.hash];
  addEventListener('hashchange', () => location.hash !== openedAt && el.close(), { signal: closed.signal });
  until = AbortSignal.any([lossOfAccess(el, closed.signal), ...(until ? [until] : [])]);
  until.addEventListener('abort', () => form.ariaBusy === 'true' || el.close(), { signal: closed.signal });
  document.body.append(el);
  el.showModal();
  if (until.aborted) el.close();
  opened?.({ form, confirm, closed: closed.signal });
  return new Promise((resolve) => {
    el.onclose = () => {
      closed.abort();
      el.remove();
      refocus(document.body);
      resolve(result);
    };
  });
}

/**
 * Ends when the user loses a space or group that a dialog names, or on whose page it is.
 * @type {(el: HTMLElement, closed: AbortSignal) => AbortSignal}
 */
function lossOfAccess(el, closed) {
  const [lost, had] = [new AbortController(), readable()];
  const concerns = (scope) => location.hash.includes(scope.scope) || el.textContent.includes(scopeName(scope));
  listen(closed, ({ kind }) => kind === 'overview' && had.some((scope) => !may('read', scope.scope) && concerns(scope)) && lost.abort());
  return lost.signal;
}

export const field = (label, control, help) => h('label.field', h('span', label), control, help && h('small', help));

// Some browsers send whatever they spell-check to their maker.
export const input = (name, more) => h('input', { name, required: true, spellcheck: 'false', dir: 'auto', ...more });
export const pasteBox = (name, more) => h('textarea.code', { name, required: true, rows: 3, spellcheck: 'false', ...more });

export const select = (name, options, chosen) => h('select', { name }, options.map(([value, label]) => h('option', { value, selected: value === chosen }, label)));

export const checkbox = (label, attributes, help) => h('label.choice', h('input', { type: 'checkbox', ...attributes }), h('span', label, help && h('small', help)));

/** A card or a link, with a button that copies it. */
export function copyBox(label, text) {
  const copy = button('Copy', async () => {
    await navigator.clipboard.writeText(text);
    copy.textContent = 'Copied';
  });
  return h('.copy', h('input.code', { readonly: true, value: text, 'aria-label': label, onfocus: (e) => e.target.select() }), copy);
}

export const reviewCard = (title, text, ...actions) => h('section.card.review', h('', h('h2', title), text), h('.actions', actions));

export const tabs = (label, items) => h('nav.tabs', { 'aria-label': label }, items.map(([href, text, current]) => h('a', { href, 'aria-current': current && 'page' }, text)));

/** Draws a long list a page at a time. `state.limit` outlives redraws. */
export function paged(container, items, row, state, step = 100) {
  const draw = () => {
    state.limit ??= step;
    const more = () => {
      state.limit += step;
      draw();
    };
    const left = items.length - state.limit;
    fill(container, items.slice(0, state.limit).map(row), left > 0 && h('li.more', button(`Show more (${left.toLocaleString('en')} left)`, more, { 'data-key': 'more' })));
  };
  draw();
  return container;
}

/** @type {(png: string, alt: string) => HTMLElement} The image is in base64. */
export function qrCode(png, alt) {
  const src = URL.createObjectURL(new Blob([Uint8Array.from(atob(png), (c) => c.charCodeAt(0))], { type: 'image/png' }));
  return h('img.qr', { src, alt, onload: () => URL.revokeObjectURL(src) });
}
