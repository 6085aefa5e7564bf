// @ts-check
// Lays out what the isolated parser made of a file: mail, lists of parts, tables and tracked changes. All of it comes as text.
import { banner, fill, h, icon, named } from './dom.js';
import { locate, marked } from './found.js';
import { button } from './ui.js';
import { count, size } from './words.js';

/**
 * @typedef {{ index: number, name: string, size: number, match?: boolean, mail?: { from: string, subject: string, date?: string } }} Part
 * @typedef {{ name: string, rows: string[][] }} Table
 * @typedef {{ text: string, kind?: string, by?: string }} Span
 * @typedef {{ layout: string, headers: [string, string][], spans: Span[], sheets: Table[], parts: Part[], page: number, gap: string, next: number }} View
 */

const pageLength = 200;
const chiefHeaders = ['From', 'To', 'Cc', 'Bcc', 'Date', 'Subject'];

/**
 * Shows a long list a page at a time, beginning with the page that has some item.
 * @type {<T>(items: T[], wanted: number, draw: (some: T[], first: number) => Node) => HTMLElement}
 */
function paged(items, wanted, draw) {
  const el = h('');
  const show = (/** @type {number} */ first) => {
    const end = Math.min(first + pageLength, items.length);
    fill(el, draw(items.slice(first, end), first), items.length > pageLength && h('.actions.pager',
      first > 0 && button('Previous', () => show(first - pageLength)),
      h('span.muted', `${first + 1} to ${end} of ${count(items.length, 'row')}`),
      end < items.length && button('Next', () => show(end))));
  };
  show(Math.floor(Math.max(wanted, 0) / pageLength) * pageLength);
  return el;
}

export const titleOf = (/** @type {Part} */ part) => (part.mail ? part.mail.subject || 'No subject' : part.name);

/** @type {(parts: Part[], open: (part: Part) => unknown) => HTMLElement | false} */
export const partList = (parts, open) => parts.length > 0 && paged(parts, 0, (some) => h('ul.rows', some.map((part) => h('li',
  button([icon(part.mail ? 'inbox' : 'file'), h('span.what', h('strong', named(titleOf(part))),
    h('small', part.mail && [named(part.mail.from), ' · ', part.mail.date && new Date(part.mail.date).toLocaleString() + ' · '], size(part.size)))], () => open(part), { style: '.row' })))));

/** @type {(headers: [string, string][], words?: string) => HTMLElement[] | false} */
export function mailHeaders(headers, words) {
  const list = (/** @type {[string, string][]} */ some) => h('dl.headers', some.map(([name, value]) => [h('dt', name), h('dd', { dir: 'auto' }, marked(value, words))]));
  return headers.length > 0 && [list(chiefHeaders.flatMap((chief) => headers.filter(([name]) => name === chief))), h('details', h('summary.muted', 'All headers'), list(headers))];
}

/** @type {(spans: Span[], words?: string) => unknown} */
export function prose(spans, words) {
  /** @type {Span[]} */
  const runs = []; // Word splits text anywhere, even inside the word that is sought.
  for (const span of spans) {
    const last = runs.at(-1);
    if (last && last.kind === span.kind && last.by === span.by) last.text += span.text;
    else runs.push({ ...span });
  }
  const authors = [...new Set(runs.flatMap((run) => run.by || []))];
  return runs.length > 0 && [
    authors.length > 0 && banner('note', ['It has tracked changes by ', authors.map((by, i) => [i > 0 && '; ', named(by)]), '.']),
    h('article.prose.plain-text', { dir: 'auto' }, runs.map(({ text, kind, by }) => (kind ? h(kind === 'del' ? 'del' : 'ins', { title: by }, marked(text, words)) : marked(text, words))))];
}

/** @type {(index: number) => string} */
const columnName = (index) => (index < 0 ? '' : columnName(Math.floor(index / 26) - 1) + String.fromCharCode(65 + (index % 26)));

/** @type {(sheets: Table[], words?: string) => HTMLElement | false} */
export function tables(sheets, words) {
  if (sheets.length === 0) return false;
  const el = h('');
  const matchIn = (/** @type {Table} */ sheet) => sheet.rows.findIndex((row) => row.some((cell) => locate(cell, words)));
  /** @type {(sheet: Table) => void} */
  const show = (sheet) => fill(el,
    sheets.length > 1 && h('.actions', { role: 'group', 'aria-label': 'Sheets' }, sheets.map((one) => button(named(one.name), () => show(one), { style: one === sheet ? '.primary' : '', 'aria-pressed': String(one === sheet) }))),
    paged(sheet.rows, matchIn(sheet), (rows, first) => h('.cells', { tabindex: 0, role: 'region', 'aria-label': 'Cells' }, h('table',
      h('tr', h('td'), Array.from({ length: Math.max(0, ...rows.map((row) => row.length)) }, (_, i) => h('th', { scope: 'col' }, columnName(i)))),
      rows.map((row, i) => h('tr', h('th', { scope: 'row' }, String(first + i + 1)), row.map((cell) => h('td', { dir: 'auto' }, marked(cell, words)))))))));
  show(sheets.find((sheet) => matchIn(sheet) >= 0) ?? sheets[0]);
  return el;
}
