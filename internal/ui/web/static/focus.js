// @ts-check
// Keeps the keyboard's place when the control that had it is redrawn or removed.

const focusable = 'a[href], button, input, select, summary';

/** What a control and its redrawn self have in common. */
const identity = (/** @type {HTMLElement} */ el) => el.dataset.key ?? el.getAttribute('href') ?? el.getAttribute('aria-label') ?? el.getAttribute('name') ?? el.textContent;

/**
 * Notes which control has the focus. The function returned gives it to that control, its successor in an element, or else the page.
 * @returns {(within: Element) => void}
 */
export function noteFocus() {
  const had = /** @type {HTMLElement} */ (document.activeElement);
  const key = identity(had);
  return (within) => {
    const top = [...document.querySelectorAll('dialog[open]')].at(-1);
    const successor = () => [.../** @type {NodeListOf<HTMLElement>} */ (within.querySelectorAll(focusable))].find((other) => identity(other) === key && other.checkVisibility());
    const next = (had.isConnected && had !== document.body && had.checkVisibility() ? had : successor()) ?? top ?? document.querySelector('main');
    /** @type {HTMLElement | null} */ (next)?.focus({ preventScroll: true });
  };
}
