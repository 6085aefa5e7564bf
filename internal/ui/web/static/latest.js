// @ts-check
// Shows what follows from a choice that the user can change faster than the server answers.
import { banner, fill } from './dom.js';
import { button } from './ui.js';
import { explain } from './words.js';

/**
 * Returns the way to ask for what el shows. Until the latest question is answered el is marked as out of date, and earlier answers are dropped.
 * @param {HTMLElement} el
 */
export function latestAnswer(el) {
  let turn = 0;
  /** @type {<T>(ask: () => Promise<T>, draw: (answer: T) => unknown, failed?: (error: unknown) => unknown) => Promise<void>} */
  const show = async (ask, draw, failed) => {
    const mine = ++turn;
    el.classList.add('outdated');
    const [outcome] = await Promise.allSettled([ask()]);
    if (mine !== turn) return;
    el.classList.remove('outdated');
    if (outcome.status === 'fulfilled') draw(outcome.value);
    else if (failed) failed(outcome.reason);
    else fill(el, banner('bad', explain(outcome.reason), button('Try again', () => show(ask, draw))));
  };
  return show;
}
