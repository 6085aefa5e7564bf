// @ts-check
// The peer's hints name commands. The app names its own pages instead.

/** @type {[RegExp, string][]} The first that fits a command is used. With none, the advice is dropped. */
const places = [
  [/^source return/, 'If it was you, choose “I have been here before” and give your code.'],
  [/source join/, 'A source opens it from the first page of Harborline, on a computer with no identity.'],
  [/^(who|can|grants|revoke)\b/, '“Who can see this” lists the people and what they may do.'],
  [/^owner\b/, 'Owners are on the space’s page, and Approvals under Settings.'],
  [/^host\b/, 'An owner manages hosts under “Who can see this”.'],
  [/^(contact|id|invite|source)\b/, 'Cards and invitations are under Contacts.'],
  [/^grant\b/, 'Use Share on the space’s page.'],
  [/^(device|recover)\b/, 'Devices and recovery are under Settings.'],
  [/^folder\b/, 'Synced folders are under Settings.'],
  [/^(late|unsaved)\b/, 'It is under To review.'],
  [/^(publish|follow)\b/, 'Public copies are under Published.'],
  [/^(log|restore)\b/, 'Earlier versions are under History.'],
];

const command = /`harborline ([^`]*)`/;
const flag = /(^|\s)--[a-z]/;

/**
 * Takes out each clause that names a command.
 * @param {string} text
 * @param {boolean} isHint A hint also loses its flags. Any other text may quote a name that looks like one.
 * @returns {{ rest: string, advice: string[] }} What is left, and where to go in the app.
 */
export function withoutCommands(text, isHint) {
  const clauses = text.split(/(?=[;:.] |, (?:and|or|which|where|but) )/);
  const advice = clauses.flatMap((clause) => places.find(([pattern]) => pattern.test(command.exec(clause)?.[1] ?? ''))?.[1] ?? []);
  const rest = clauses.filter((clause) => !command.test(clause) && !(isHint && flag.test(clause))).join('').replace(/^[;:.,] (and |or |but |otherwise )?/, '');
  return { rest, advice };
}
