// @ts-check
// Offers the names of a scope's people after an @.
import { call } from './api.js';
import { fill, h, named } from './dom.js';
import { isMe } from './store.js';
import { button } from './ui.js';

const mostOffered = 6;

/**
 * Returns the list of choices, which belongs after the box.
 * @param {HTMLTextAreaElement} box
 * @param {string} scope
 */
export function mentions(box, scope) {
  const choices = h('.actions.mentions', { role: 'group', 'aria-label': 'People to mention', hidden: true });
  const typed = () => /(?<![\p{L}\p{N}])@([^@\n]*)$/u.exec(box.value.slice(0, box.selectionStart));
  /** @type {Promise<{ person: string, name: string }[]> | undefined} */
  let people;
  const pick = (/** @type {string} */ name) => {
    box.setRangeText(`@${name} `, typed()?.index ?? box.selectionStart, box.selectionStart, 'end');
    box.focus();
    return offer();
  };
  async function offer() {
    people = typed() ? people ?? call('comments/people', { scope }).catch(() => []) : undefined; // a name can be typed out too
    const all = (await people) ?? [];
    const start = typed()?.[1].toLowerCase();
    const found = all.filter(({ person, name }) => start !== undefined && !isMe(person) && (` ${name.toLowerCase()}`.includes(` ${start}`) || person.startsWith(start)));
    choices.hidden = found.length === 0;
    fill(choices, found.slice(0, mostOffered).map(({ person, name }) => button(['@', named(name)], () => pick(name), { 'aria-label': `Mention ${name}`, 'data-key': person })),
      found.length > mostOffered && h('small', 'Type on for others.'));
  }
  box.oninput = offer;
  // Esc closes the list, and not the dialog around it.
  for (const el of [box, choices]) {
    el.addEventListener('keydown', (/** @type {KeyboardEvent} */ event) => {
      if (event.key !== 'Escape' || !choices.checkVisibility()) return;
      event.preventDefault();
      choices.hidden = true;
      box.focus();
    });
  }
  return choices;
}
