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
  [/^inbox (late|unsaved)\b/, 'It is under To review.'],
  [/^follow LINK/, 'Use “Follow a link”, under Published.'],
  [/^(publish|follow)\b/, 'Public copies are under Published.'],
  [/^(log|restore)\b/, 'Earlier versions are under History.'],
];

const command = /`harborline ([^`]*)/;
/** Any other text than a hint may quote a name that looks like a flag. */
const flagInText = /\b(with|pass|give|set) --[a-z]/;
const terminalTalk = /(^|\s)--[a-z]|\b[A-Z]+:[A-Z]+\b|\brun (this|it|the command)\b/;
const condition = /^([;:.] )?(if|to|unless|without|otherwise|on)\b/i;

/**
 * Takes out what is meant for a terminal. A sentence is kept only up to that, since the rest leans on it.
 * @param {string} text
 * @param {boolean} isHint
 * @returns {{ rest: string, advice: string[] }} What is left, and where to go in the app.
 */
export function withoutCommands(text, isHint) {
  const forTerminal = (/** @type {string} */ words) => command.test(words) || (isHint ? terminalTalk : flagInText).test(words);
  const sentences = text.split(/(?=[;:.] )/);
  const advice = sentences.flatMap((sentence) => places.find(([pattern]) => pattern.test(command.exec(sentence)?.[1] ?? ''))?.[1] ?? []);
  const kept = sentences.map((sentence, i) => {
    if (sentence.startsWith('; then ') && forTerminal(sentences[i - 1])) return '';
    const clauses = sentence.split(/(?=, (?:and|or|which|where|but) )/);
    const end = clauses.findIndex(forTerminal);
    return end < 0 ? sentence : condition.test(sentence) ? '' : clauses.slice(0, end).join('');
  });
  return { rest: kept.join('').replace(/^[;:.] /, ''), advice };
}
