// A document's versions, what each changed, and the ways to bring one back.
import { call, ref } from './api.js';
import { withConsent } from './consent.js';
import { avatar, banner, fill, h, named, spans } from './dom.js';
import { erase } from './erase.js';
import { download } from './files.js';
import { latestAnswer } from './latest.js';
import { aboutDocument, changed, live, may, scopeOf } from './store.js';
import { button, checkbox, paged, primary, select, toast } from './ui.js';
import { count, docHref, explain, personName, size, subject, when } from './words.js';

const context = 240; // characters kept on each side of a change

export const authorOf = (version) => subject({ [version.author]: version.author_name }, version.author);

/** Whether a version waits for someone's decision. */
const toReview = (v) => v.set_aside || v.left_behind;

/** One row for each spell of work: its last version, with the IDs of all in `versions`, who took part, and in `from` the text that it began with. */
function spells(versions, everySave) {
  const byID = new Map(versions.map((v) => [v.version, v]));
  const followed = new Set(versions.flatMap((v) => v.parents ?? []));
  return [...Map.groupBy(versions, (v) => (everySave ? v.version : v.spell)).values()].map((saves) => {
    const [last] = saves;
    let from = byID.get(saves.at(-1).parents?.[0]);
    // To accept a version is to accept all that it builds on.
    while (last.set_aside && from?.set_aside) from = byID.get(from.parents?.[0]);
    const written = saves.filter((v) => v.action !== 'merged');
    const people = [...new Set((written.length ? written : saves).map(authorOf))];
    return { ...last, versions: saves.map((v) => v.version), saves: written.length, people, from, head: !followed.has(last.version), earlier: (last.parents ?? []).map((id) => byID.get(id)) };
  });
}

const actions = {
  moved_here: 'Moved here', moved_away: 'Moved away', restored: 'Restored an earlier version',
  accepted: 'Accepted a change', declined: 'Declined a change',
};

function summary(v) {
  if (v.locked) return v.damaged ? 'Being repaired' : 'Still locked';
  if (v.action === 'moved_away' && v.earlier.some((parent) => parent?.action === 'moved_away')) return 'Dealt with a late change';
  if (v.action === 'mirrored') return 'Passed on through a share';
  if (v.action === 'conflicted') return v.from ? 'Conflict: one text was kept as a copy' : 'Kept from a conflict';
  if (actions[v.action]) return actions[v.action];
  if (v.deleted) return 'Deleted';
  if (!v.from) return v.parents?.length ? 'Edited' : 'Created';
  if (v.from.deleted) return 'Restored';
  if (v.earlier.every((parent) => parent && !parent.locked && parent.path !== v.path)) return `Renamed from ${v.from.path}`;
  return v.saves === 0 || (v.parents.length > 1 && !v.typed) ? 'Combined versions' : 'Edited';
}

/** A row's time, to the second if a row beside it is of the same minute. */
function timeOf(row, entries) {
  const [at, minute] = [entries.indexOf(row), (other) => Math.floor(Date.parse(other?.time) / 60000)];
  return when(row.time, [entries[at - 1], entries[at + 1]].some((other) => minute(other) === minute(row)));
}

const peopleOf = (row) => row.people.flatMap((name, i) => [i > 0 && ', ', named(name)]);

export function historyView(el, signal, at, wanted) {
  const [rows, detail] = [h('ul.versions'), h('section.change', { 'aria-label': 'Changes' })];
  const paging = {};
  let [versions, everySave, chosen, shown] = [[], false, wanted, ''];

  function draw() {
    const entries = spells(versions, everySave);
    const selected = entries.find((v) => v.version === chosen) ?? entries.find((v) => v.spell === versions.find((old) => old.version === chosen)?.spell)
      ?? entries.find(toReview) ?? entries[0];
    if (!selected) {
      shown = '';
      fill(rows);
      return fill(detail);
    }
    chosen = selected.version;
    const current = versions.find((v) => v.current);
    paged(rows, entries, (v) => h('li', button([
      avatar(personName({ [v.author]: v.author_name }, v.author), v.author),
      h('span.what', h('strong', peopleOf(v), tagOf(v)), h('small', [summary(v), timeOf(v, entries), v.saves > 1 && count(v.saves, 'save')].filter(Boolean).join(' · '))),
    ], () => draw((chosen = v.version)), { style: '.row', 'data-key': v.version, 'aria-current': v === selected && 'true' })), paging);
    const rivals = entries.filter((v) => v.head && !toReview(v)).length > 1;
    const key = [chosen, selected.from?.version, toReview(selected), current?.version, rivals, everySave, selected.versions].join();
    if (key !== shown) showChange(detail, signal, selected, current, rivals, entries);
    shown = key;
  }

  function take(all) {
    const kept = new Set(all.map((v) => v.version));
    if (!versions.every((v) => kept.has(v.version))) shown = ''; // what is on show may be a comparison with one that was erased
    versions = all;
    draw();
  }

  const guest = scopeOf(at.scope).for_guest && !scopeOf(at.scope).original;
  fill(el, guest && banner('note', 'As a guest you have the current text, and your own changes until the team has taken them in.'), h('.history', h('', checkbox('Show every save', { onchange: (e) => draw((everySave = e.target.checked)) }), rows), detail));
  live({ signal, when: aboutDocument(at.resource), gap: 500, load: () => call('history', at), draw: take, failed: (error) => fill(rows, h('li', banner('bad', explain(error)))) });
}

function tagOf(v) {
  if (v.current) return h('span.tag.good', 'Current');
  if (v.disputed) return h('span.tag.warn', 'Disputed');
  if (v.set_aside) return h('span.tag.warn', 'Set aside');
  if (v.left_behind) return h('span.tag.warn', 'Left behind');
  return v.head && h('span.tag.warn', 'Made at the same time');
}

/** A choice of what to compare a version with. */
function rivalChoice(v, entries, compare) {
  const others = entries.filter((other) => other !== v && !other.locked && !other.deleted);
  const label = (other) => (other.current ? 'The current text' : `${other.people.join(', ')} · ${timeOf(other, entries)} · ${summary(other)}`);
  const choice = select('rival', [['', 'The version before it'], ...others.map((other) => [other.version, label(other)])]);
  choice.onchange = () => {
    const other = others.find(({ version }) => version === choice.value);
    // Changes read from the older to the newer. Against the current text they show what bringing this one back would do.
    if (other && !other.current && entries.indexOf(other) < entries.indexOf(v)) compare(v, other);
    else compare(other ?? v.from);
  };
  return others.length > 0 && h('.field.rival', h('span', 'Compare with'), Object.assign(choice, { ariaLabel: 'Compare with' }));
}

function showChange(el, signal, v, current, rivals, entries) {
  const body = h('.prose.plain-text', { dir: 'auto' });
  const lastText = entries.find((other) => !other.deleted && !other.locked && !toReview(other));
  const act = (label, operation, done, make = primary, { version } = v) => make(label, async () => {
    const here = location.hash;
    const written = await withConsent((consent) => call(operation, { ...ref(v), version, ...consent }));
    if (!written) return;
    await changed();
    const renamed = operation === 'restore' && current?.deleted && current.action !== 'moved_away' && written.path !== lastText?.path;
    if (written.conflict_copy) toast(`Part of it conflicts with later edits, which stay. All of it is kept as ${written.conflict_copy}.`);
    else toast(renamed ? ['Restored as ', named(written.path), ', since another document has its name now.'] : done);
    if (location.hash === here && (operation !== 'decline' || (current && !current.deleted))) location.hash = docHref(operation === 'restore' ? { ...v, resource: written.resource } : v);
  });
  const action = () => {
    if (toReview(v)) {
      return [
        act(current && !current.deleted ? 'Keep the current text' : 'Decline', 'decline', 'Declined. That version stays in the history.', button),
        act('Accept this version', 'accept', 'Accepted. Its changes are now in the document.'),
      ];
    }
    if (v.deleted) return v.current && v.action !== 'moved_away' && lastText && act('Restore the document', 'restore', 'Restored.', primary, lastText);
    if (current?.action === 'moved_away') return act('Restore as a new document', 'restore', 'Restored as a new document.', button);
    if (v.head && rivals) return act('Keep this one', 'restore', 'Kept. The other version is in the history.');
    return !v.current && act('Restore this version', 'restore', current?.deleted ? 'Restored.' : 'Restored. The text that it replaced is in the history.');
  };
  const show = latestAnswer(body);
  const id = (version) => (version && !version.deleted ? version.version : '');
  const compare = (from, to = v) => show(() => call('compare', { ...ref(v), path: v.path, from: id(from), to: id(to) }), (result) => fill(body,
    result.readable ? (from ? marked(result.spans) : result.spans.map((span) => span.text)) : h('p.muted', `This kind of file cannot be compared here. This version is ${size(v.size)}.`)));
  fill(el,
    h('.toolbar',
      h('h2', peopleOf(v), ' · ', timeOf(v, entries)),
      !v.locked && h('.actions', !v.deleted && button('Download this version', () => download(v)), may('write', v.scope) && [button('Erase this version', () => erase(v, signal, v.versions)), action()])),
    rivalChoice(v, entries, compare),
    v.disputed && banner('warn', 'Nobody can tell whether this was written before or after its author’s device lost access. The document has no current text until you accept or decline it.'),
    v.set_aside && !v.disputed && banner('warn', 'This arrived after its author’s device lost access, and its date cannot be trusted. Accepting it adds its changes to the current text.'),
    v.crossed_deletion && banner('warn', 'This was written while the document was being deleted. Accepting it brings the document back, with these changes.'),
    v.left_behind && !v.crossed_deletion && banner('warn', 'This was written while the document was being moved elsewhere. Accepting it adds its changes to the document where it is now.'),
    body);
  compare(v.from);
}

/** The differences, with long unchanged stretches folded away. */
export function marked(list) {
  if (!list.some((span) => span.kind)) return [h('p.muted', 'The words are the same.'), spans(list)];
  return list.map((span, i) => {
    const [start, end] = [i === 0 ? 0 : context, span.text.length - (i === list.length - 1 ? 0 : context)];
    if (span.kind || end - start < 4 * context) return spans([span]);
    const hidden = span.text.slice(start, end);
    const fold = button('Show unchanged text', () => fold.replaceWith(hidden), { style: '.fold' });
    return [span.text.slice(0, start), fold, span.text.slice(end)];
  });
}
